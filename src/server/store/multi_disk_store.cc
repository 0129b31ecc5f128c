#include "server/store/multi_disk_store.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace seamfs::store {
namespace {

class MultiDiskStore final : public Store {
 public:
  explicit MultiDiskStore(std::vector<std::unique_ptr<Store>> disks)
      : disks_(std::move(disks)), group_counts_(disks_.size()) {}

  void open(Observer observer, Callback<void> callback) override {
    observer_ = std::move(observer);
    open_callback_ = std::move(callback);
    opening_count_ = disks_.size();
    const Observer disk_observer{[this](const Error& error) { report_failure(error); },
                                 guard_callback(observer_.handle_corruption)};
    for (size_t index = 0; index < disks_.size(); ++index) {
      disks_[index]->open(disk_observer, guard_callback([this, index](const Status& status) {
                            finish_opening(index, status);
                          }));
    }
  }

  void append(Mutation mutation, Task on_durable) override {
    Store& disk = assign_disk(mutation.group);
    disk.append(std::move(mutation), guard_task(std::move(on_durable)));
  }

  [[nodiscard]] bool has_space(GroupId group) const override {
    return get_disk(group).has_space(group);
  }

  void delete_files(const RangeSet& inodes) override {
    for (const auto& disk : disks_) disk->delete_files(inodes);
  }

  // The group stays assigned, or else a crash could leave it on two disks.
  void delete_group(GroupId group, Task on_durable) override {
    assign_disk(group).delete_group(group, guard_task(std::move(on_durable)));
  }

  void read(ChunkId chunk, ByteRange range, Callback<ChunkData> callback) override {
    get_disk(chunk.group).read(chunk, range, guard_callback(std::move(callback)));
  }

  std::vector<GroupId> list_groups() override {
    std::vector<GroupId> groups;
    for (const auto& disk : disks_) std::ranges::copy(disk->list_groups(), back_inserter(groups));
    std::ranges::sort(groups);
    return groups;
  }

  Version get_group_version(GroupId group) override {
    return get_disk(group).get_group_version(group);
  }
  std::string get_group_metadata(GroupId group) override {
    return get_disk(group).get_group_metadata(group);
  }
  FileState get_file_state(GroupId group, InodeId inode) override {
    return get_disk(group).get_file_state(group, inode);
  }
  Version get_chunk_version(ChunkId chunk) override {
    return get_disk(chunk.group).get_chunk_version(chunk);
  }
  std::vector<FileState> list_files(GroupId group, InodeId first_inode, size_t max_count) override {
    return get_disk(group).list_files(group, first_inode, max_count);
  }
  std::vector<ChunkInfo> list_chunks(ChunkId first, size_t max_count) override {
    return get_disk(first.group).list_chunks(first, max_count);
  }
  std::vector<WrittenRange> list_written_ranges(ChunkId chunk) override {
    return get_disk(chunk.group).list_written_ranges(chunk);
  }

  void raise_seen_revision(Revision revision) override {
    for (const auto& disk : disks_) disk->raise_seen_revision(revision);
  }

  [[nodiscard]] Revision get_seen_revision() const override {
    Revision revision = 0;
    for (const auto& disk : disks_) revision = std::max(revision, disk->get_seen_revision());
    return revision;
  }

  void start_scrub() override {
    for (const auto& disk : disks_) disk->start_scrub();
  }

  [[nodiscard]] StoreStatistics get_statistics() const override {
    StoreStatistics total;
    for (const auto& disk : disks_) {
      const StoreStatistics statistics = disk->get_statistics();
      total.capacity_bytes += statistics.capacity_bytes;
      total.free_bytes += statistics.free_bytes;
      total.stored_bytes += statistics.stored_bytes;
      total.pending_bytes += statistics.pending_bytes;
      total.scrubbed_bytes += statistics.scrubbed_bytes;
      total.compacted_bytes += statistics.compacted_bytes;
      total.is_scrubbing |= statistics.is_scrubbing;
      total.oldest_pending_age = std::max(total.oldest_pending_age, statistics.oldest_pending_age);
    }
    return total;
  }

 private:
  template <typename Function>
  struct Guarded {
    const bool& has_failed;
    Function function;

    void operator()(auto&&... arguments) {
      if (!has_failed) function(std::forward<decltype(arguments)>(arguments)...);
    }
  };

  // Returns a function that calls `function` unless a disk has failed by then.
  template <typename Function>
  Guarded<Function> guard_callback(Function function) {
    return {has_failed_, std::move(function)};
  }

  Task guard_task(Task task) { return task ? Task(guard_callback(std::move(task))) : nullptr; }

  void finish_opening(size_t index, const Status& status) {
    if (!status) return report_failure(status.error());
    for (const GroupId group : disks_[index]->list_groups()) {
      ++group_counts_[index];
      if (const auto [entry, is_new] = disk_by_group_.try_emplace(group, index); !is_new) {
        return report_failure({EBADMSG, fmt::format("group {} is in data directories {} and {}",
                                                    group, entry->second, index)});
      }
    }
    if (--opening_count_ > 0 || has_failed_) return;
    raise_seen_revision(get_seen_revision());
    std::exchange(open_callback_, nullptr)({});
  }

  void report_failure(const Error& error) {
    if (std::exchange(has_failed_, true)) return;
    if (open_callback_) {
      open_callback_(std::unexpected(error));
    } else {
      observer_.handle_failure(error);
    }
  }

  // Returns the disk that has the group, or else the one that would get it.
  [[nodiscard]] size_t get_disk_index(GroupId group) const {
    const auto entry = disk_by_group_.find(group);
    if (entry != disk_by_group_.end()) return entry->second;
    return std::ranges::min_element(group_counts_) - group_counts_.begin();
  }

  [[nodiscard]] Store& get_disk(GroupId group) const { return *disks_[get_disk_index(group)]; }

  Store& assign_disk(GroupId group) {
    const size_t index = get_disk_index(group);
    if (disk_by_group_.try_emplace(group, index).second) ++group_counts_[index];
    return *disks_[index];
  }

  std::vector<std::unique_ptr<Store>> disks_;
  std::vector<size_t> group_counts_;
  absl::flat_hash_map<GroupId, size_t> disk_by_group_;
  Observer observer_;
  Callback<void> open_callback_;
  size_t opening_count_ = 0;
  bool has_failed_ = false;
};

}  // namespace

std::unique_ptr<Store> create_multi_disk_store(std::vector<std::unique_ptr<Store>> disks) {
  return std::make_unique<MultiDiskStore>(std::move(disks));
}

}  // namespace seamfs::store
