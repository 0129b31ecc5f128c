#include "simulation/runner/disk_destruction.h"

#include <ranges>

#include "shared/common/escape.h"
#include "shared/common/test_hooks.h"
#include "simulation/cluster/scripted_file.h"
#include "simulation/model/checker.h"
#include "simulation/runner/disk_swapper.h"
#include "simulation/runner/replica_checker.h"
#include "simulation/runner/stripe_checker.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

constexpr const char* kFileName = "destruction";
// After these times, a commit point is on the members' disks, and it and a watermark are in the
// metadata store.
constexpr Duration kDiskRecordDelay = 700ms;
constexpr Duration kManagerRecordDelay = 7s;

class DiskDestruction {
 public:
  DiskDestruction(SimulatedCluster& cluster, size_t client_index)
      : cluster_(cluster), client_index_(client_index) {}

  Status run_and_check() {
    SEAMFS_RETURN_IF_ERROR(cluster_.connect_client(client_index_));
    ScriptedFile file(cluster_, client_index_, kFileName);
    for (int round = 0; round < 3; ++round) SEAMFS_RETURN_IF_ERROR(save_records(file));
    cluster_.run_for(kDiskRecordDelay);
    choose_destroyed_disks(file);
    const FileLayout layout = cluster_.get_layout(file.get_inode());
    SEAMFS_RETURN_IF_ERROR(file.close());
    find_lost_stripes(layout);
    restart_with_destroyed_disks();
    for (int attempt = 0; !cluster_.wait_for_full_replication(5s); ++attempt) {
      if (attempt == 10) return make_violation("no full replication after accept-loss");
      record_reported_losses();
      operator_.accept_loss();
    }
    // With a remaining member of every quorum, all records must be readable without this command.
    if (!std::ranges::all_of(records_, [](const Record& record) {
          return record.has_remaining_copy && record.has_remaining_quorum_member;
        })) {
      operator_.salvage_files();
    }
    SEAMFS_RETURN_IF_ERROR(check_records());
    SEAMFS_RETURN_IF_ERROR(check_new_file());
    return check_replicas(cluster_, lost_stripes_, /*is_beyond_fault_model=*/true);
  }

 private:
  struct Record {
    uint64_t offset = 0;
    std::string bytes;
    bool has_remaining_copy = false;
    bool has_remaining_quorum_member = false;  // More copies remain than may have lagged.
    // All holders of its stripe have old or blank disks, no more than parity replaces are blank,
    // and the others have received their fragments too recently for the watermarks.
    bool has_undetectable_loss = false;

    [[nodiscard]] ByteRange get_range() const { return {offset, offset + bytes.size()}; }
  };

  Status save_records(ScriptedFile& file) {
    for (const TargetId target : list_targets(cluster_)) {
      if (random_.draw_boolean(0.6)) old_images_[target] = cluster_.get_disk(target).get_image();
    }
    if (random_.draw_boolean(0.15) && !std::exchange(has_stopped_server_, true)) {
      cluster_.stop_server(random_.draw_index(cluster_.get_server_count()));
    }
    for (int count = 0; count < 4; ++count) {
      const uint64_t end = records_.empty() ? 0 : records_.back().get_range().end;
      const Record& record = records_.emplace_back(end + random_.draw_index(3) * kChunkBytes,
                                                   fmt::format("record {}", records_.size()));
      SEAMFS_RETURN_IF_ERROR(file.save(record.offset, record.bytes));
    }
    return {};
  }

  void choose_destroyed_disks(const ScriptedFile& file) {
    const double probability = random_.choose_value({0.4, 0.7, 1.0});
    const double blank_probability = random_.choose_value({0.0, 0.5, 1.0});
    for (const TargetId target : list_targets(cluster_)) {
      if (!random_.draw_boolean(probability)) continue;
      replacements_[target] =
          random_.draw_boolean(blank_probability) ? DiskImage() : old_images_[target];
    }
    // Without a remaining copy, only the manager can tell that a record is missing.
    if (!find_remaining_copies(file) || random_.draw_boolean(0.5)) {
      for (const auto& [address, fragments] : read_stored_stripes(cluster_)) {
        for (const auto& fragment : fragments)
          recorded_fragments_.emplace(address, fragment.holder);
      }
      cluster_.run_for(kManagerRecordDelay);
    }
    find_remaining_copies(file);
  }

  void find_lost_stripes(const FileLayout& layout) {
    std::map<stripe::StripeAddress, std::set<uint32_t>> remaining_indexes;
    std::map<stripe::StripeAddress, stripe::FragmentShape> shapes;
    for (const auto& [target, image] : replacements_) {
      const StoredDisk disk = read_disk_image(image, cluster_.get_options());
      for (const auto& [address, shape] : disk.fragments) {
        shapes[address] = shape;
        remaining_indexes[address].insert(shape.index);
      }
      // An old image may refer to a stripe of which no fragment remains, because it was collected.
      for (const auto& [address, ranges] : disk.referenced_stripes | std::views::join) {
        lost_stripes_.insert(address);
      }
    }
    // No simulated time passes from here to the power loss, so no stripe is written meanwhile.
    std::map<stripe::StripeAddress, size_t> detectable_counts;
    for (const TargetId target : list_targets(cluster_)) {
      const StoredDisk disk =
          read_disk_image(cluster_.get_disk(target).get_image(), cluster_.get_options());
      // The disk of a stopped server is an old image too.
      if (cluster_.get_server_node(get_server_id(target)).is_crashed()) {
        for (const auto& [address, ranges] : disk.referenced_stripes | std::views::join) {
          lost_stripes_.insert(address);
        }
      }
      for (const auto& [address, shape] : disk.fragments) {
        shapes[address] = shape;
        if (!replacements_.contains(target)) {
          remaining_indexes[address].insert(shape.index);
        } else if (replacements_.at(target).disk_id == 0 ||
                   recorded_fragments_.contains({address, target})) {
          ++detectable_counts[address];
        }
      }
    }
    for (const auto& [address, shape] : shapes) {
      lost_stripes_.erase(address);
      if (remaining_indexes[address].size() < shape.data_count) lost_stripes_.insert(address);
    }
    for (Record& record : records_) {
      for (const Extent& extent : list_stored_references(layout, record.get_range())) {
        const stripe::StripeAddress address{extent.reference.set, layout.inode,
                                            extent.reference.stripe};
        record.has_remaining_copy &= !lost_stripes_.contains(address);
        record.has_undetectable_loss |= remaining_indexes[address].empty() &&
                                        detectable_counts[address] <= shapes[address].parity_count;
      }
    }
  }

  void record_reported_losses() {
    const wire::ClusterStatus status = operator_.get_status();
    is_loss_reported_ |=
        !status.waiting_groups().empty() ||
        std::ranges::any_of(status.degraded_stripe_sets(), &wire::DegradedStripeSet::has_loss);
  }

  // The members may differ by a replacement that is not committed.
  ExtentList list_stored_references(const FileLayout& layout, ByteRange range) {
    const ChunkId chunk{layout.get_group(range.begin), layout.inode, get_chunk_index(range.begin)};
    ExtentList references;
    for (const wire::Member& member : cluster_.get_map().groups.at(chunk.group).in_sync()) {
      if (!cluster_.is_target_ready(member.target())) continue;
      cluster_.get_target(member.target()).node.get_runtime().run_exclusive([&] {
        const ChunkData data = cluster_.get_store(member.target()).list_references(chunk, range);
        references.insert(references.end(), data.extents.begin(), data.extents.end());
      });
    }
    return references;
  }

  // Returns true if every record has one.
  bool find_remaining_copies(const ScriptedFile& file) {
    for (Record& record : records_) {
      const wire::Group& group = file.get_group(record.offset);
      const size_t copy_count = std::ranges::count_if(group.in_sync(), [this](const auto& member) {
        return !replacements_.contains(member.target());
      });
      record.has_remaining_copy = copy_count > 0;
      record.has_remaining_quorum_member = copy_count > group.max_lagging_count();
    }
    return std::ranges::all_of(records_, &Record::has_remaining_copy);
  }

  void restart_with_destroyed_disks() {
    for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
      cluster_.stop_server(index, StopMode::kPowerLoss);
    }
    if (random_.draw_boolean(0.7)) {
      for (size_t index = 0; index < cluster_.get_manager_count(); ++index)
        cluster_.start_manager(index);
    }
    for (const auto& [target, image] : replacements_) {
      cluster_.print_trace("FAULT destroyed disk target={} is_blank={}", target,
                           image.disk_id == 0);
      cluster_.get_disk(target).restore_image(image);
    }
    // The intact disks come late, so that the others may recover without them.
    const auto delay = random_.choose_value<Duration>({0s, 2s, 20s});
    for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
      cluster_.schedule(replacements_.contains(index) ? 0s : random_.draw_duration(0s, delay),
                        [this, index] { cluster_.start_server(index); });
    }
    cluster_.run_for(delay + 8s);
  }

  Status check_records() {
    ScriptedFile file(cluster_, client_index_, kFileName);
    for (const Record& record : records_) {
      Result<std::string> bytes = file.read(record.get_range());
      if (get_error_code(bytes) == EIO && !record.has_remaining_copy) {
        SEAMFS_COVER("fault.beyond_record_lost");
        if (!is_loss_reported_ && !record.has_undetectable_loss) {
          return make_violation("the status did not report a loss\n  offset={}", record.offset);
        }
        SEAMFS_RETURN_IF_ERROR(file.save(record.offset, record.bytes));
        bytes = file.read(record.get_range());
      }
      if (bytes == record.bytes) continue;
      return make_violation("a saved record is wrong after a disk loss\n  offset={}: {}",
                            record.offset, quote_bytes(bytes ? *bytes : bytes.error().message));
    }
    const uint64_t end = records_.back().get_range().end;
    SEAMFS_RETURN_IF_ERROR(file.truncate(end));
    if (file.read({end, end + 8 * kChunkBytes}) == "") return {};
    return make_violation("a truncate did not restore the end of the file");
  }

  Status check_new_file() {
    ScriptedFile file(cluster_, client_index_, "created after the loss");
    SEAMFS_RETURN_IF_ERROR(file.save(1, "x"));
    if (file.read({0, 8 * kChunkBytes}) == std::string("\0x", 2)) return {};
    return make_violation("a file that was created after the loss is unreadable");
  }

  SimulatedCluster& cluster_;
  const size_t client_index_;
  Random& random_ = cluster_.get_random();
  ClusterOperator operator_{cluster_};
  std::vector<Record> records_;
  std::map<TargetId, DiskImage> old_images_;
  std::map<TargetId, DiskImage> replacements_;
  StripeAddresses lost_stripes_;
  std::set<std::pair<stripe::StripeAddress, TargetId>> recorded_fragments_;
  bool has_stopped_server_ = false;
  bool is_loss_reported_ = false;
};

}  // namespace

Status check_disk_destruction(SimulatedCluster& cluster, size_t client_index) {
  return DiskDestruction(cluster, client_index).run_and_check();
}

}  // namespace seamfs::simulation
