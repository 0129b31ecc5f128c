// Loads one server with the puts and gets of a survey's fragments. A survey gives each server one
// fragment of a stripe, so on one machine its other work would leave that server few cores.

#include <fcntl.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <list>
#include <random>
#include <stdexcept>
#include <thread>

#include "client/api/open_path.h"
#include "shared/protocol/conversions.h"
#include "shared/stripe/fragment_client.h"

namespace seamfs {
namespace {

constexpr size_t kRecordBytes = 47'008;
// The fragments have the size and the share of data of a survey's 12 + 3. Each stripe gets only
// one of them. With three parity fragments, the servers would try to complete it (S11).
constexpr size_t kRecordsPerStripe = 24;
constexpr uint32_t kDataCount = 8;
constexpr uint32_t kParityCount = 2;
constexpr const char* kFileName = "fragment-load";

struct LoadOptions {
  std::string cluster_file;
  ServerId server_count = 1;
  unsigned sender_count = 16;
  unsigned queue_depth = 2;
  double duration_seconds = 2;
  double max_gigabytes = 4;
};

// What all senders share.
struct Workload {
  ClusterMap map;
  wire::FileLayout layout;
  stripe::EncodedStripe encoded;
  std::atomic<StripeId> last_stripe;
  std::atomic<uint64_t> stored_bytes;
};

template <typename T>
T get_value(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return *std::move(result);
}

// One thread, with a connection to each disk of the server.
class Sender {
 public:
  Sender(const TransportOptions& options, Workload& workload)
      : workload_(workload), transport_(get_value(Transport::create(options))) {}
  ~Sender() { transport_->stop(); }

  void start_puts(const wire::StripeSet& set, TargetId target, unsigned count) {
    transport_->run_exclusive([&] {
      for (unsigned index = 0; index < count; ++index) put_fragment(set, target);
    });
  }

 private:
  void put_fragment(const wire::StripeSet& set, TargetId target) {
    const StripeId stripe = ++workload_.last_stripe;
    const uint32_t index = stripe % workload_.encoded.fragments.size();
    const ExtentList& extents = workload_.encoded.fragments[index];
    const auto shape = workload_.encoded.get_shape(index);
    auto get =
        stripe::make_fragment_request({set.id(), workload_.layout.inode(), stripe}, set.epoch());
    wire::FragmentRequest put = get;
    encode_range({0, count_bytes(extents) - extents.back().get_length()},
                 get.mutable_get()->mutable_range());
    stripe::encode_shape(shape, put.mutable_put()->mutable_shape());
    *put.mutable_put()->mutable_layout() = workload_.layout;
    BufferList payload;
    encode_extents(extents, put.mutable_put()->mutable_extents(), payload);
    const auto put_next = [this, &set, target,
                           &extents](const Result<stripe::FragmentReply>& reply) {
      SEAMFS_CHECK(reply.has_value(), "{}", reply.error().message);
      workload_.stored_bytes += count_bytes(extents);
      put_fragment(set, target);
    };
    auto get_data = [=, this](const Result<stripe::FragmentReply>& reply) {
      if (!reply || shape.index >= shape.data_count) return put_next(reply);
      client_.submit(target, get, put_next);
    };
    client_.submit(target, std::move(put), std::move(get_data), std::move(payload));
  }

  Workload& workload_;
  std::unique_ptr<Transport> transport_;
  stripe::FragmentClient client_{*transport_, *transport_, workload_.map};
};

stripe::EncodedStripe encode_random_stripe(const Workload& workload) {
  std::mt19937 engine(std::random_device{}());
  ExtentList records;
  for (uint64_t index = 0; index < kRecordsPerStripe; ++index) {
    std::vector<std::byte> bytes(kRecordBytes);
    std::ranges::generate(bytes, [&engine] { return static_cast<std::byte>(engine()); });
    records.push_back(copy_to_extents(index * kChunkBytes, bytes).front());
  }
  wire::StripeManifest manifest;
  *manifest.mutable_layout() = workload.layout;
  manifest.set_revision(workload.map.revision);
  return stripe::encode_stripe(records, kDataCount, kParityCount, std::move(manifest));
}

double measure_rate(const LoadOptions& options, const ClientConfig& config, Workload& workload) {
  std::list<Sender> senders;
  while (senders.size() < options.sender_count) senders.emplace_back(config.transport, workload);
  size_t disk_count = 0;
  for (const auto& [id, set] : workload.map.stripe_sets) {
    for (const auto& member : set.members()) {
      if (set.is_retired() || get_server_id(member.target()) >= options.server_count) continue;
      ++disk_count;
      for (Sender& sender : senders) sender.start_puts(set, member.target(), options.queue_depth);
    }
  }
  if (disk_count == 0) throw std::runtime_error("the loaded servers are in no stripe set");
  const auto get_gigabytes = [&] { return static_cast<double>(workload.stored_bytes) / 1e9; };
  const auto run_phase = [&](double max_seconds, double end_gigabytes) {
    const auto start_time = std::chrono::steady_clock::now();
    const double start_gigabytes = get_gigabytes();
    std::chrono::duration<double> elapsed{};
    do {
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
      elapsed = std::chrono::steady_clock::now() - start_time;
    } while (elapsed.count() < max_seconds && get_gigabytes() < end_gigabytes);
    return (get_gigabytes() - start_gigabytes) / elapsed.count();
  };
  run_phase(options.duration_seconds / 2, options.max_gigabytes / 4);  // Includes the handshakes.
  return run_phase(options.duration_seconds, options.max_gigabytes);
}

void run_load(const LoadOptions& options) {
  const ClientConfig config = get_value(load_client_config(options.cluster_file));
  const auto client = get_value(BlockingClient::connect(config));
  const HandleId handle = get_value(open_path(*client, kFileName, O_RDWR | O_CREAT | O_EXCL, 0600));
  Workload workload{.map = get_value(client->call(&Client::get_cluster_map))};
  const auto attributes = get_value(client->call(&Client::get_file_attributes, handle));
  encode_layout(get_file_layout(attributes.inode), &workload.layout);
  workload.encoded = encode_random_stripe(workload);
  client->run_exclusive(
      [&](Client& locked) { workload.last_stripe = locked.get_session_id() << 32; });

  const double rate = measure_rate(options, config, workload);
  fmt::print("{:.3f} {:.3f}\n", rate, static_cast<double>(workload.stored_bytes) / 1e9);

  wire::NamespaceRequest request;
  request.set_inode(kRootInode);
  request.set_name(kFileName);
  request.mutable_remove()->set_skips_trash(true);
  get_value(client->call(&Client::execute_call, std::move(request)));
}

}  // namespace
}  // namespace seamfs

int main(int argument_count, char** arguments) try {
  CLI::App app(
      "Stores fragments on one server and reads their data. Prints GB/s and all GB stored");
  seamfs::LoadOptions options;
  app.option_defaults()->always_capture_default();
  app.add_option("CLUSTER_FILE", options.cluster_file)->required();
  app.add_option("--servers", options.server_count, "Load the servers with lower IDs than this");
  app.add_option("--senders", options.sender_count)->check(CLI::Range(1, 1024));
  app.add_option("--queue-depth", options.queue_depth, "For each sender and disk")
      ->check(CLI::Range(1, 32));
  app.add_option("--duration", options.duration_seconds)->check(CLI::PositiveNumber);
  app.add_option("--gigabytes", options.max_gigabytes, "Ends the run early")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);
  seamfs::run_load(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
