#include "server/service/metadata_replica.h"

#include <spdlog/spdlog.h>

#include "shared/cluster/checksummed_frame.h"
#include "shared/placement/evidence.h"
#include "shared/protocol/conversions.h"

namespace seamfs::server {
namespace {

constexpr const char* kBackupName = "backup";
constexpr const char* kNewBackupName = "backup.new";

constexpr Duration kSavePause = std::chrono::milliseconds(500);
// Far below the count of identifiers that a recovery skips.
constexpr uint64_t kMaxUnsavedIdentifiers = 4096;
constexpr uint64_t kMaxFirstFrameBytes = 64 * kKiB;
constexpr size_t kFilesPerReply = 256;
constexpr size_t kChunksPerReply = 1024;

uint64_t get_last_skipped_revision(const wire::ServerGrant& grant) {
  return grant.skipped_revisions().empty() ? 0 : grant.skipped_revisions().rbegin()->end();
}

// True if this target leads each group to measure and has appended its marker. Until then it may
// lag (R4).
bool has_recovered_groups(Store& store, const ClusterMap& map, const wire::DiskCommand& command) {
  return std::ranges::all_of(command.measure_files().groups(), [&](GroupId id) {
    const auto group = map.groups.find(id);
    return group != map.groups.end() && group->second.primary() == command.target() &&
           store.get_group_version(id).epoch >= group->second.lease_epoch();
  });
}

std::string get_first_head(std::string_view backup_start) {
  wire::BackupPage page;
  return decode_checksummed_frame(backup_start, page) ? page.head() : std::string();
}

}  // namespace

MetadataReplica::MetadataReplica(Runtime& runtime, Store& store, const ClusterMap& map,
                                 std::function<void(wire::ManagerRequest)> send_to_manager)
    : runtime_(runtime),
      store_(store),
      map_(map),
      send_to_manager_(std::move(send_to_manager)),
      save_timer_(runtime) {}

void MetadataReplica::load_revision_key(Task on_loaded) {
  log_.emplace(store_.get_metadata_files(), map_);
  log_->read_state([this, on_loaded = std::move(on_loaded)](const StoredState& state) mutable {
    if (!state.map.groups.empty()) {
      stored_revision_key_ = state.counters.revision_key();
      stored_scrub_generation_ = state.counters.scrub_generation();
    }
    on_loaded();
  });
}

void MetadataReplica::record_update(const wire::MapUpdate& update) {
  if (update.is_snapshot()) described_files_.reset();
  log_->record_update(update);
}

uint64_t MetadataReplica::get_revision_key() const {
  return map_.groups.empty() || grant_.incarnation() == 0 ? stored_revision_key_
                                                          : grant_.revision_key();
}

bool MetadataReplica::has_unidentified_data() const {
  return map_.groups.empty() && stored_revision_key_ == 0 &&
         (!store_.list_groups().empty() || !store_.list_stripe_sets().empty());
}

void MetadataReplica::save_state(Task on_saved) {
  if (on_saved) save_waiters_.push_back(std::move(on_saved));
  is_save_due_ = true;
  write_state();
}

void MetadataReplica::save_map_now(Revision revision, Task on_saved) {
  revision_waiters_.emplace(revision, std::move(on_saved));
  save_state(nullptr);
}

void MetadataReplica::handle_grant(const wire::ServerGrant& grant) {
  if (grant.revision_key() == grant_.revision_key() &&
      grant.scrub_generation() == grant_.scrub_generation() &&
      get_last_skipped_revision(grant) == get_last_skipped_revision(grant_) &&
      grant.last_inode() < grant_.last_inode() + kMaxUnsavedIdentifiers &&
      grant.last_session() < grant_.last_session() + kMaxUnsavedIdentifiers &&
      grant_.incarnation() != 0) {
    return;
  }
  grant_ = grant;
  save_state(nullptr);
}

wire::SavedState MetadataReplica::make_counters() const {
  wire::SavedState state;
  state.set_scrub_generation(grant_.scrub_generation());
  state.set_revision_key(grant_.revision_key());
  *state.mutable_skipped_revisions() = grant_.skipped_revisions();
  state.set_last_inode(grant_.last_inode());
  state.set_last_session(grant_.last_session());
  return state;
}

void MetadataReplica::write_state() {
  // The first grant follows the first map at once.
  if (is_saving_ || !is_save_due_ || grant_.incarnation() == 0 || map_.revision == 0) return;
  if (is_pausing_ && revision_waiters_.empty()) return;
  is_saving_ = true;
  is_save_due_ = false;
  log_->save_state(
      make_counters(), [this, revision = map_.revision,
                        waiters = std::exchange(save_waiters_, {})](const Status& status) mutable {
        if (!status) spdlog::warn("cannot save the map: {}", status.error().message);
        saved_revision_ = revision;
        is_saving_ = false;
        is_pausing_ = true;
        save_timer_.start(kSavePause, [this] {
          is_pausing_ = false;
          write_state();
        });
        for (Task& waiter : waiters) waiter();
        while (!revision_waiters_.empty() && has_saved_map(revision_waiters_.begin()->first)) {
          revision_waiters_.extract(revision_waiters_.begin()).mapped()();
        }
        write_state();
      });
}

void MetadataReplica::handle_command(const wire::DiskCommand& command) {
  switch (command.body_case()) {
    case wire::DiskCommand::kWriteBackup:
      store_.raise_seen_revision(command.write_backup().revision());
      backup_writes_.push_back(command);
      if (backup_writes_.size() == 1) start_backup_write();
      return;
    case wire::DiskCommand::kReadBackupOffset:
      return read_backup(command.id(), command.read_backup_offset());
    case wire::DiskCommand::kDescribe:
      return describe_disk(command.id());
    case wire::DiskCommand::kReadFileSection:
      return read_file_section(command.id(), command.read_file_section());
    case wire::DiskCommand::kStopServing:  // ManagerSession has executed it.
      return send_reply(command.id(), {});
    case wire::DiskCommand::kListFiles:
      return query_and_reply(
          command.id(), [this, request = command.list_files()] { return list_files(request); });
    case wire::DiskCommand::kListChunks:
      return query_and_reply(
          command.id(), [this, request = command.list_chunks()] { return list_chunks(request); });
    case wire::DiskCommand::kMeasureFiles:
      if (!has_recovered_groups(store_, map_, command)) {
        return send_reply(command.id(), make_error(EAGAIN, "a group is being recovered"));
      }
      return query_and_reply(command.id(), [this, request = command.measure_files()] {
        return measure_files(request);
      });
    case wire::DiskCommand::BODY_NOT_SET:
      break;
  }
  send_reply(command.id(), make_error(ENOSYS, "command_id={} has an unknown type", command.id()));
}

void MetadataReplica::start_backup_write() {
  wire::DiskCommand::WriteBackup& write = *backup_writes_.front().mutable_write_backup();
  const BackupFile expected{write.backup_id(), write.offset()};
  const bool is_unfinished = write.offset() == 0 || unfinished_backup_ == expected;
  if (!is_unfinished && current_backup_ != expected) {
    return finish_backup_write(
        make_error(EBUSY, "the backup frame at offset={} is out of sequence", write.offset()));
  }
  const bool is_renamed = is_unfinished && write.is_consistent();
  // The size of a file is unknown after a failure.
  if (is_unfinished) unfinished_backup_ = {};
  BackupFile& destination = is_unfinished && !is_renamed ? unfinished_backup_ : current_backup_;
  destination = {};
  const BackupFile result{write.backup_id(), write.offset() + write.frame().size()};
  store_.get_metadata_files().write_file(
      {is_unfinished ? kNewBackupName : kBackupName, write.offset(),
       std::move(*write.mutable_frame()), is_renamed ? kBackupName : ""},
      [this, &destination, result](const Status& status) {
        if (!status) return finish_backup_write(status);
        destination = result;
        // A recovery must find the revision even if the backup is deleted or corrupt (M7).
        store_.flush_seen_revision([this] { finish_backup_write({}); });
      });
}

void MetadataReplica::finish_backup_write(const Status& status) {
  send_reply(backup_writes_.front().id(),
             status ? Result<wire::DiskReply>() : std::unexpected(status.error()));
  backup_writes_.pop_front();
  if (!backup_writes_.empty()) start_backup_write();
}

void MetadataReplica::read_backup(uint64_t id, uint64_t offset) {
  store_.get_metadata_files().read_file(kBackupName, offset, kMiB,
                                        [this, id](Result<std::string> bytes) {
                                          if (!bytes)
                                            return send_reply(id, std::unexpected(bytes.error()));
                                          wire::DiskReply reply;
                                          reply.set_backup_bytes(std::move(*bytes));
                                          send_reply(id, std::move(reply));
                                        });
}

// An unreadable backup counts as absent: the disk's seen revision shows if it was the newest.
void MetadataReplica::describe_disk(uint64_t id) {
  log_->read_state([this, id](StoredState stored) {
    store_.get_metadata_files().read_file(
        kBackupName, 0, kMaxFirstFrameBytes,
        [this, id, stored = std::move(stored)](const Result<std::string>& backup_start) {
          query_and_reply(id, [this, stored, head = get_first_head(backup_start.value_or(""))] {
            wire::DiskReply reply;
            wire::DiskDescription& description = *reply.mutable_description() =
                describe_state(stored);
            description.set_backup_head(head);
            describe_copies(description);
            return reply;
          });
        });
  });
}

wire::DiskDescription MetadataReplica::describe_state(const StoredState& stored) {
  wire::DiskDescription description;
  description.set_is_state_live(map_.revision != 0);
  const ClusterMap& map = description.is_state_live() ? map_ : stored.map;
  if (map.revision != 0) {
    *description.mutable_state() = description.is_state_live() ? make_counters() : stored.counters;
    *description.mutable_state()->mutable_map() = map.make_snapshot();
  }
  description.set_is_state_damaged(!description.is_state_live() &&
                                   (stored.is_damaged || has_unidentified_data()));
  described_files_ = map.files;
  *description.mutable_file_digests() = map.files.list_section_digests();
  description.set_seen_revision(std::max(store_.get_seen_revision(), map.get_witnessed_revision()));
  return description;
}

void MetadataReplica::read_file_section(uint64_t id, uint32_t section_index) {
  if (!described_files_) {
    return send_reply(id, make_error(EBUSY, "a manager has sent it a map since its description"));
  }
  wire::DiskReply reply;
  *reply.mutable_file_section() = described_files_->encode_section(section_index);
  send_reply(id, std::move(reply));
}

void MetadataReplica::describe_copies(wire::DiskDescription& description) const {
  for (const GroupId group : store_.list_groups()) {
    const Version version = store_.get_group_version(group);
    wire::DiskDescription::Copy& copy = *description.add_copies();
    copy.set_group(group);
    copy.set_epoch(version.epoch);
    copy.set_sequence(version.sequence);
    wire::ReplicaMetadata metadata;
    if (metadata.ParseFromString(store_.get_group_metadata(group))) {
      copy.set_disk_id(metadata.disk_id());
    }
  }
  for (const StripeSetId set : store_.list_stripe_sets()) description.add_stripe_sets(set);
}

wire::DiskReply MetadataReplica::list_files(const wire::DiskCommand::ListFiles& request) const {
  wire::DiskReply reply;
  for (const FileState& state :
       store_.list_files(request.group(), request.first_inode(), kFilesPerReply)) {
    if (is_band_table(state.inode)) break;
    wire::StoredFile& file = *reply.add_files();
    file.set_inode(state.inode);
    file.set_group(request.group());
    file.set_modification_time_ns(state.modification_time_ns);
    file.set_stored_layout(state.stored_layout);
  }
  return reply;
}

wire::DiskReply MetadataReplica::list_chunks(const wire::DiskCommand::ListChunks& request) const {
  wire::DiskReply reply;
  const ChunkId first{request.group(), request.inode(), request.first_chunk()};
  for (const ChunkInfo& chunk : store_.list_chunks(first, kChunksPerReply)) {
    reply.add_chunks(chunk.index);
  }
  return reply;
}

wire::DiskReply MetadataReplica::measure_files(
    const wire::DiskCommand::MeasureFiles& request) const {
  wire::DiskReply reply;
  for (const InodeId inode : request.inodes()) {
    wire::StoredFile& file = *reply.add_files();
    file.set_inode(inode);
    for (const GroupId group : request.groups()) {
      const FileState state = store_.get_file_state(group, inode);
      file.set_size(std::max(file.size(), state.get_size()));
      file.set_stored_bytes(std::min(file.stored_bytes() + state.stored_bytes, file.size()));
      if (!state.has_exact_stored_bytes) file.set_has_inexact_stored_bytes(true);
    }
  }
  return reply;
}

void MetadataReplica::query_and_reply(uint64_t id, const std::function<wire::DiskReply()>& query) {
  store_.run_query(query, [this, id](wire::DiskReply reply) { send_reply(id, std::move(reply)); });
}

void MetadataReplica::send_reply(uint64_t id, Result<wire::DiskReply> reply) {
  wire::ManagerRequest request;
  if (reply) {
    *request.mutable_disk_reply() = std::move(*reply);
  } else {
    encode_error(reply.error(), request.mutable_disk_reply()->mutable_error());
  }
  request.mutable_disk_reply()->set_id(id);
  send_to_manager_(std::move(request));
}

}  // namespace seamfs::server
