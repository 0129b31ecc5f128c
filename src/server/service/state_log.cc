#include "server/service/state_log.h"

#include <spdlog/spdlog.h>

#include "shared/cluster/checksummed_frame.h"
#include "shared/protocol/control.pb.h"

namespace seamfs::server {
namespace {

constexpr const char* kStateName = "state";
constexpr const char* kNewStateName = "state.new";
constexpr uint64_t kMinUpdateBytesPerRewrite = 64 * kKiB;
constexpr size_t kRewriteStepBytes = kMiB;

}  // namespace

StoredState parse_state_file(std::string_view file) {
  const bool is_empty = file.empty();
  StoredState state;
  for (wire::SavedState frame; decode_checksummed_frame(file, frame);) {
    state.map.apply_update(frame.map());
    frame.clear_map();
    state.counters = frame;
    if (state.map.revision == 0 || frame.has_scrub_generation()) continue;
    // Formats 1 to 3 have one snapshot with all files, and may add a grant.
    wire::ServerGrant grant;
    if (decode_checksummed_frame(file, grant)) {
      state.counters.set_scrub_generation(grant.scrub_generation());
    }
    break;
  }
  if (state.map.revision == 0) return {.is_damaged = !is_empty};
  state.is_damaged = !file.empty();
  return state;
}

void StateLog::read_state(std::move_only_function<void(StoredState)> callback) {
  files_.read_file(
      kStateName, 0, UINT64_MAX,
      [callback = std::move(callback)](const Result<std::string>& file) mutable {
        StoredState state = file ? parse_state_file(*file) : StoredState{.is_damaged = true};
        if (state.is_damaged) {
          spdlog::warn("metadata/state is unreadable after revision={}: {}", state.map.revision,
                       file ? "a frame is torn or corrupt" : file.error().message);
        }
        callback(std::move(state));
      });
}

void StateLog::record_update(const wire::MapUpdate& update) {
  is_snapshot_unsaved_ |= update.is_snapshot();
  if (update.is_snapshot()) unsaved_updates_.reset();
  if (!unsaved_updates_) return;
  update_byte_count_ += update.ByteSizeLong();
  unsaved_updates_->MergeFrom(update);
  if (update_byte_count_ > std::max(rewritten_byte_count_, kMinUpdateBytesPerRewrite)) {
    unsaved_updates_.reset();
  }
}

void StateLog::save_state(wire::SavedState counters, Callback<void> callback) {
  if (!unsaved_updates_) return start_rewrite(std::move(counters), std::move(callback));
  wire::SavedState frame = counters;
  *frame.mutable_map() = std::exchange(*unsaved_updates_, {});
  frame.mutable_map()->set_revision(map_.revision);
  std::string bytes = encode_checksummed_frame(frame);
  const uint64_t offset = std::exchange(file_size_, file_size_ + bytes.size());
  update_byte_count_ = file_size_ - rewritten_byte_count_;
  files_.write_file({kStateName, offset, std::move(bytes)},
                    [this, counters = std::move(counters),
                     callback = std::move(callback)](const Status& status) mutable {
                      if (status) return callback({});
                      // The size of the file is unknown now.
                      unsaved_updates_.reset();
                      if (is_snapshot_unsaved_) return callback(status);
                      start_rewrite(std::move(counters), std::move(callback));
                    });
}

void StateLog::start_rewrite(wire::SavedState counters, Callback<void> callback) {
  *counters.mutable_map() = map_.make_snapshot();
  unsaved_updates_.emplace();
  is_snapshot_unsaved_ = false;
  update_byte_count_ = 0;
  continue_rewrite({.files = map_.files,
                    .last_frame = encode_checksummed_frame(counters),
                    .callback = std::move(callback)});
}

// The snapshot is last, so that a file with only some of the sections counts as absent.
void StateLog::continue_rewrite(Rewrite rewrite) {
  MetadataFiles::Write write{kNewStateName, rewrite.offset};
  for (; rewrite.next_section < kFileSectionCount && write.bytes.size() < kRewriteStepBytes;
       ++rewrite.next_section) {
    if (rewrite.files.estimate_section_bytes(rewrite.next_section) == 0) continue;
    wire::SavedState frame;
    *frame.mutable_map()->add_file_sections() = rewrite.files.encode_section(rewrite.next_section);
    write.bytes += encode_checksummed_frame(frame);
  }
  if (rewrite.next_section == kFileSectionCount) {
    write.bytes += rewrite.last_frame;
    write.new_name = kStateName;
  }
  rewrite.offset += write.bytes.size();
  files_.write_file(std::move(write),
                    [this, rewrite = std::move(rewrite)](const Status& status) mutable {
                      if (status && rewrite.next_section < kFileSectionCount) {
                        return continue_rewrite(std::move(rewrite));
                      }
                      if (!status) unsaved_updates_.reset();
                      file_size_ = rewritten_byte_count_ = rewrite.offset;
                      rewrite.callback(status);
                    });
}

}  // namespace seamfs::server
