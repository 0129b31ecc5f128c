// Measures the rate at which this machine moves a survey's bytes in 4 + 2 stripes, with no logic.
//
// Each lane has three threads and two loopback connections. The writer copies, checksums, codes and
// sends. The holder checksums and writes every fragment, and forwards the data fragments. The
// reader checksums and copies. Use a directory on a tmpfs.

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <atomic>
#include <cstring>
#include <ctime>
#include <thread>

#include "shared/common/buffer.h"
#include "shared/common/result.h"
#include "shared/rpc/record_layer.h"
#include "shared/stripe/erasure_code.h"

namespace seamfs {
namespace {

using Socket = asio::ip::tcp::socket;
using Block = std::vector<std::byte>;

constexpr size_t kDataCount = 4;
constexpr size_t kParityCount = 2;
constexpr size_t kBlockBytes = 32 / kDataCount * 47'008;  // One fragment.
constexpr size_t kFileBlockCount = 256;                   // Exceeds the processor's caches.
constexpr std::chrono::seconds kPhaseDuration(3);

// Overwrites a temporary file cyclically.
class Log {
 public:
  explicit Log(const std::string& directory)
      : descriptor_(open(directory.c_str(), O_TMPFILE | O_WRONLY, 0600)) {
    SEAMFS_CHECK(descriptor_ >= 0, "cannot create a file in directory={}", directory);
    for (const Block block(kBlockBytes); block_count_ < kFileBlockCount;) append_block(block);
  }

  void append_block(const Block& block) {
    const auto offset = static_cast<off_t>(block_count_++ % kFileBlockCount * kBlockBytes);
    SEAMFS_CHECK(pwrite(descriptor_, block.data(), block.size(), offset) == std::ssize(block));
  }

 private:
  int descriptor_;
  size_t block_count_ = 0;
};

// One end of a connection. The cipher's tags are computed, but not transmitted.
class Channel {
 public:
  Channel(Socket socket, rpc::AesGcm::Direction direction, bool is_encrypted)
      : socket_(std::move(socket)),
        cipher_(is_encrypted ? rpc::AesGcm::create({}, direction) : nullptr) {}

  void send_block(std::span<const std::byte> block) {
    if (cipher_) block = transform_block(block, ciphertext_);
    asio::write(socket_, asio::buffer(block.data(), block.size()));
  }

  void receive_block(Block& block) {
    asio::read(socket_, asio::buffer(block));
    if (cipher_) transform_block(block, block);
    compute_crc32c(block);
  }

 private:
  Block& transform_block(std::span<const std::byte> input, Block& output) {
    std::array<std::byte, rpc::AesGcm::kTagBytes> tag{};
    for (size_t offset = 0; offset < input.size(); offset += rpc::kMaxRecordContentBytes) {
      const size_t size = std::min(rpc::kMaxRecordContentBytes, input.size() - offset);
      cipher_->begin_message({}, tag);
      cipher_->transform_bytes(input.subspan(offset, size), &output[offset]);
      std::ignore = cipher_->finish_message(tag);
    }
    return output;
  }

  Socket socket_;
  std::unique_ptr<rpc::AesGcm> cipher_;
  Block ciphertext_ = Block(kBlockBytes);
};

// Returns the sending and the receiving end.
std::pair<Channel, Channel> connect_channels(asio::io_context& context, bool is_encrypted) {
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  Socket sender(context);
  sender.connect(acceptor.local_endpoint());
  sender.set_option(asio::ip::tcp::no_delay(true));
  return {Channel(std::move(sender), rpc::AesGcm::Direction::kEncrypt, is_encrypted),
          Channel(acceptor.accept(), rpc::AesGcm::Direction::kDecrypt, is_encrypted)};
}

// Calls `step(block)` until the process exits.
void start_stage(auto step) {
  std::thread([step = std::move(step), block = Block(kBlockBytes)]() mutable {
    while (true) step(block);
  }).detach();
}

void start_lane(asio::io_context& context, const std::string& directory, bool is_encrypted,
                std::atomic<uint64_t>& saved_bytes) {
  auto [get_output, get_input] = connect_channels(context, is_encrypted);
  start_stage([input = std::move(get_input), records = Block()](Block& block) mutable {
    input.receive_block(block);
    records = block;
  });
  auto [put_output, put_input] = connect_channels(context, is_encrypted);
  start_stage([input = std::move(put_input), output = std::move(get_output), log = Log(directory),
               &saved_bytes](Block& block) mutable {
    for (size_t index = 0; index < kDataCount + kParityCount; ++index) {
      input.receive_block(block);
      log.append_block(block);
      if (index < kDataCount) output.send_block(block);
    }
    saved_bytes += kDataCount * kBlockBytes;
  });
  std::vector<ExtentList> fragments(kDataCount);
  for (ExtentList& fragment : fragments) fragment = {{0, Buffer::allocate(kBlockBytes)}};
  start_stage([output = std::move(put_output), fragments](const Block& records) mutable {
    for (ExtentList& fragment : fragments) {
      const auto bytes = fragment.front().data.get_mutable_bytes();
      std::memcpy(bytes.data(), records.data(), bytes.size());
      compute_crc32c(bytes);
      output.send_block(bytes);
    }
    for (const Buffer& parity : stripe::compute_parity(fragments, kParityCount)) {
      compute_crc32c(parity.get_bytes());
      output.send_block(parity.get_bytes());
    }
  });
}

void measure_rate(const std::string& directory, unsigned lane_count, bool is_encrypted) {
  asio::io_context context;
  std::atomic<uint64_t> saved_bytes = 0;
  for (unsigned lane = 0; lane < lane_count; ++lane)
    start_lane(context, directory, is_encrypted, saved_bytes);
  std::this_thread::sleep_for(kPhaseDuration);
  saved_bytes = 0;
  const std::clock_t start_ticks = std::clock();
  std::this_thread::sleep_for(kPhaseDuration);
  const double gigabytes = static_cast<double>(saved_bytes) / 1e9;
  const double cpu_seconds = static_cast<double>(std::clock() - start_ticks) / CLOCKS_PER_SEC;
  fmt::print("roofline {:.2f} cpu={:.1f}\n", gigabytes / kPhaseDuration.count(),
             cpu_seconds / gigabytes);
  std::fflush(stdout);
  std::quick_exit(0);  // The threads never return.
}

}  // namespace
}  // namespace seamfs

int main(int argument_count, char** arguments) try {
  CLI::App app("Prints the saved GB/s, and core-seconds per GB, of moving a survey's bytes only");
  std::string directory;
  unsigned lane_count = std::thread::hardware_concurrency();
  app.add_option("DIRECTORY", directory)->required()->check(CLI::ExistingDirectory);
  app.add_option("--lanes", lane_count)->check(CLI::Range(1, 1024));
  bool is_encrypted = true;
  app.add_flag("!--no-payload-encryption", is_encrypted);
  CLI11_PARSE(app, argument_count, arguments);
  seamfs::measure_rate(directory, lane_count, is_encrypted);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
