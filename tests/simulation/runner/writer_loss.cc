#include "simulation/runner/writer_loss.h"

#include <ranges>

#include <set>

#include "shared/common/test_hooks.h"
#include "simulation/cluster/scripted_file.h"
#include "simulation/model/checker.h"
#include "simulation/runner/disk_swapper.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

// For the detection of a failed server, a new coordinator, its grace time and its task.
constexpr Duration kCompletionTimeout = 8s;
constexpr uint64_t kBatchStride = 40 * kKiB;

std::string make_batch_bytes(ByteRange range) {
  std::string bytes;
  for (uint64_t offset = range.begin; offset < range.end; ++offset) {
    bytes.push_back(static_cast<char>(1 + offset % 251));
  }
  return bytes;
}

class WriterLossRun {
 public:
  explicit WriterLossRun(SimulatedCluster& cluster)
      : cluster_(cluster), random_(cluster.get_random()) {}

  Status run_and_check() {
    SEAMFS_RETURN_IF_ERROR(cluster_.connect_clients());
    for (size_t index = 0; index < cluster_.get_options().client_count; ++index) {
      writers_.push_back({ScriptedFile(cluster_, index, "survey")});
    }
    for (uint64_t round = random_.draw_integer(1, 6); round > 0; --round) {
      if (random_.draw_boolean(0.5)) release_puts();
      hold_puts();
      SEAMFS_RETURN_IF_ERROR(run_writers(random_.choose_value<Duration>({10ms, 100ms, 1500ms}),
                                         random_.draw_integer(1, 12)));
    }
    for (size_t index = 0; index < writers_.size(); ++index) {
      cluster_.stop_client(index, StopMode::kPowerLoss);
    }
    if (random_.draw_boolean(0.6)) {
      destroy_servers();
    } else {
      SEAMFS_RETURN_IF_ERROR(check_completion());
    }
    return verify_saved_batches();
  }

 private:
  struct Writer {
    ScriptedFile file;
    ByteRange range;
    std::optional<PendingCall<void>> call;
    bool is_syncing = false;
  };

  // Stalls the puts of all clients to up to three servers, and what follows on their connections.
  void hold_puts() {
    for (uint64_t count = random_.draw_integer(1, 3); count > holds_.size();) {
      const std::string name = get_server_name(random_.draw_index(cluster_.get_server_count()));
      holds_.push_back(cluster_.get_fabric().hold_messages([name](const MessageView& message) {
        return message.destination == name && message.source.starts_with("client") &&
               std::ranges::any_of(message.header.fragment_requests().requests(),
                                   &wire::FragmentRequest::has_put);
      }));
    }
  }

  void release_puts() {
    for (const HoldId hold : std::exchange(holds_, {}))
      cluster_.get_fabric().release_messages(hold);
  }

  // Returns after `duration`, or at the moment at which `batch_count` further batches are saved.
  Status run_writers(Duration duration, size_t batch_count) {
    const Duration end_time = cluster_.get_time() + duration;
    const size_t end_count = saved_ranges_.size() + batch_count;
    const auto is_ready = [](const Writer& writer) {
      return !writer.call || writer.call->is_finished();
    };
    while (saved_ranges_.size() < end_count && cluster_.get_time() < end_time &&
           cluster_.run_until([&] { return std::ranges::any_of(writers_, is_ready); },
                              end_time - cluster_.get_time())) {
      SEAMFS_RETURN_IF_ERROR(advance_writer(*std::ranges::find_if(writers_, is_ready)));
    }
    return {};
  }

  Status advance_writer(Writer& writer) {
    if (writer.call) {
      SEAMFS_RETURN_IF_ERROR(writer.call->wait_for_result());
      writer.is_syncing = !writer.is_syncing;
      if (writer.is_syncing) {
        writer.call = writer.file.start_sync();
        return {};
      }
      saved_ranges_.push_back(writer.range);
    }
    const uint64_t offset = kBatchStride * batch_count_++;
    writer.range = {offset, offset + random_.draw_integer(1, kBatchStride)};
    writer.call = writer.file.start_write(offset, make_batch_bytes(writer.range));
    return {};
  }

  // Prefers the coordinator and the primary.
  size_t draw_server() {
    const ClusterMap& map = cluster_.get_map();
    return random_.choose_value<size_t>(
        {get_server_id(map.stripe_sets.rbegin()->second.coordinator()),
         get_server_id(writers_.front().file.get_group(0).primary()),
         random_.draw_index(cluster_.get_server_count()),
         random_.draw_index(cluster_.get_server_count())});
  }

  void destroy_servers() {
    SEAMFS_COVER("fault.servers_destroyed_with_writers");
    std::set<size_t> servers{draw_server()};
    if (!cluster_.get_options().failure_domains.empty() && random_.draw_boolean(0.5)) {
      const std::string rack = cluster_.get_failure_domain(*servers.begin());
      for (size_t server = 0; server < cluster_.get_server_count(); ++server) {
        if (cluster_.get_failure_domain(server) == rack) servers.insert(server);
      }
    }
    while (servers.size() < 2) servers.insert(draw_server());
    for (const size_t server : servers) {
      cluster_.print_trace("FAULT destroyed server={}", server);
      cluster_.stop_server(server, StopMode::kPowerLoss);
    }
  }

  // A stopped server's fragments count, because it may return. Its references do not, because the
  // others may have replaced them and be deleting their stripes.
  Status check_completion() {
    std::optional<size_t> stopped_server;
    if (random_.draw_boolean(0.7)) {
      stopped_server = draw_server();
      cluster_.stop_server(*stopped_server, StopMode::kPowerLoss);
    }
    cluster_.run_for(kCompletionTimeout);
    StripeAddresses referenced_stripes;
    std::map<stripe::StripeAddress, std::pair<std::set<uint32_t>, uint32_t>> stripes;
    for (const TargetId target : list_targets(cluster_)) {
      const StoredDisk disk =
          read_disk_image(cluster_.get_disk(target).get_image(), cluster_.get_options());
      for (const auto& [address, ranges] : disk.referenced_stripes | std::views::join) {
        if (stopped_server != get_server_id(target)) referenced_stripes.insert(address);
      }
      for (const auto& [address, shape] : disk.fragments) {
        stripes[address].first.insert(shape.index);
        stripes[address].second = shape.get_width();
      }
    }
    for (const stripe::StripeAddress& address : referenced_stripes) {
      const auto& [indexes, width] = stripes[address];
      if (!indexes.empty() && indexes.size() == width) continue;
      return make_violation("a stripe is incomplete after its writer's loss\n  stripe={}: {} of {}",
                            address.stripe, indexes.size(), width);
    }
    return {};
  }

  Status verify_saved_batches() {
    const size_t client_index = writers_.size();
    SEAMFS_RETURN_IF_ERROR(cluster_.connect_client(client_index));
    ScriptedFile file(cluster_, client_index, "survey");
    for (const ByteRange range : saved_ranges_) {
      const auto bytes = file.read(range);
      if (bytes == make_batch_bytes(range)) continue;
      return make_violation("saved bytes are lost\n  range=[{}, {}): {}", range.begin, range.end,
                            bytes ? "wrong bytes" : bytes.error().message);
    }
    return {};
  }

  SimulatedCluster& cluster_;
  Random& random_;
  std::vector<Writer> writers_;
  std::vector<HoldId> holds_;
  uint64_t batch_count_ = 0;
  std::vector<ByteRange> saved_ranges_;
};

}  // namespace

void draw_writer_loss_options(Random& random, bool has_racks, ClusterOptions& options) {
  const size_t domain_count = random.draw_integer(has_racks ? 4 : 7, 9);
  options.server_count = domain_count;
  options.failure_domains.clear();
  if (has_racks) {
    for (size_t index = 0; index < domain_count; ++index) {
      options.failure_domains.push_back(fmt::format("rack-{}", index));
    }
    options.server_count *= domain_count < 7 ? 3 : 2;
  }
  options.disk_counts = {1, 1, random.choose_value<uint32_t>({1, 2})};
  options.client.cache_bytes = 64 * kMiB;
  options.server.max_pending_bytes = 256 * kMiB;
  StripeOptions& stripes = options.manager.stripes;
  stripes.is_enabled = true;
  stripes.parity_count = random.choose_value({2, 3, 3, 3, 4});
  stripes.max_data_count = random.choose_value({2, 12, 12});
  // One set with a spare, so that the last fragment has a free domain while a server is down.
  stripes.min_set_size = 20;
  stripes.spare_domain_count = 1;
  stripes.min_stripe_bytes = kKiB;
  stripes.min_fragment_bytes = random.choose_value({512, 4096});
}

Status check_writer_loss(SimulatedCluster& cluster) {
  return WriterLossRun(cluster).run_and_check();
}

}  // namespace seamfs::simulation
