// Measures the rate at which this machine moves a survey's bytes with no logic and no encryption.
//
// Each lane is a writer, a primary, two backups and a reader: five threads, four loopback
// connections, five checksums and three file writes. Use a directory on a tmpfs.

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <atomic>
#include <ctime>
#include <thread>

#include "shared/common/buffer.h"
#include "shared/common/result.h"

namespace seamfs {
namespace {

using Socket = asio::ip::tcp::socket;
using Block = std::vector<std::byte>;

constexpr size_t kBlockBytes = size_t{5} * 47'008;  // A server's share of 32 records.
constexpr size_t kFileBlockCount = 256;             // Exceeds the processor's caches.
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

// Returns the sending and the receiving end.
std::pair<Socket, Socket> connect_sockets(asio::io_context& context) {
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  Socket sender(context);
  sender.connect(acceptor.local_endpoint());
  sender.set_option(asio::ip::tcp::no_delay(true));
  return {std::move(sender), acceptor.accept()};
}

// Calls `step(block)` until the process exits.
void start_stage(auto step) {
  std::thread([step = std::move(step), block = Block(kBlockBytes)]() mutable {
    while (true) step(block);
  }).detach();
}

void receive_block(Socket& socket, Block& block) {
  asio::read(socket, asio::buffer(block));
  compute_crc32c(block);
}

void start_lane(asio::io_context& context, const std::string& directory,
                std::atomic<uint64_t>& saved_bytes) {
  std::vector<Socket> outputs;
  for (int backup = 0; backup < 2; ++backup) {
    auto [output, input] = connect_sockets(context);
    outputs.push_back(std::move(output));
    start_stage([input = std::move(input), log = Log(directory)](Block& block) mutable {
      receive_block(input, block);
      log.append_block(block);
    });
  }
  auto [reply_output, reply_input] = connect_sockets(context);
  outputs.push_back(std::move(reply_output));
  start_stage([input = std::move(reply_input), record = Block()](Block& block) mutable {
    receive_block(input, block);
    record = block;
  });
  auto [flush_output, flush_input] = connect_sockets(context);
  start_stage([input = std::move(flush_input), outputs = std::move(outputs), log = Log(directory),
               &saved_bytes](Block& block) mutable {
    receive_block(input, block);
    for (Socket& output : outputs) asio::write(output, asio::buffer(block));
    log.append_block(block);
    saved_bytes += block.size();
  });
  start_stage(
      [output = std::move(flush_output), record = Block(kBlockBytes)](Block& block) mutable {
        block = record;
        compute_crc32c(block);
        asio::write(output, asio::buffer(block));
      });
}

void measure_rate(const std::string& directory, unsigned lane_count) {
  asio::io_context context;
  std::atomic<uint64_t> saved_bytes = 0;
  for (unsigned lane = 0; lane < lane_count; ++lane) start_lane(context, directory, saved_bytes);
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
  CLI11_PARSE(app, argument_count, arguments);
  seamfs::measure_rate(directory, lane_count);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
