#include "manager/service/recovery/recovery.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "manager/service/recovery/image_recovery.h"
#include "manager/service/recovery/layout_recovery.h"
#include "manager/service/storage/map_records.h"
#include "manager/service/storage/skipped_revision_archive.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

// Running servers have found a new leader after this long.
constexpr Duration kContactDelay = 2s;
// With --accept-loss, a disk that takes longer to open counts as missing.
constexpr Duration kOpenTimeout = 30s;
constexpr size_t kMaxRecordsPerStep = 20'000;

std::string join_disk_names(const std::ranges::range auto& targets) {
  std::vector<std::string> names;
  std::ranges::transform(targets, std::back_inserter(names), describe_disk);
  return fmt::format("{}", fmt::join(names, ", "));
}

}  // namespace

Recovery::Recovery(ControlState& state, DiskClient& disks, metadata::Head store_head,
                   wire::RecoverRequest request, std::optional<MetadataImage> uploaded_image)
    : state_(state),
      disks_(disks),
      store_head_(std::move(store_head)),
      request_(std::move(request)),
      resume_time_(std::max(state.get_active_time(), TimePoint(kContactDelay))),
      image_(std::move(uploaded_image)) {}

void Recovery::run_step() {
  for (RecordMap& records : discarded_records_) {
    records.erase(records.begin(),
                  std::ranges::next(records.begin(), kMaxRecordsPerStep, records.end()));
  }
  if (failure_ || is_finished() || pending_count_ != 0 || state_.get_active_time() < resume_time_) {
    return;
  }
  if (const Status status = (this->*next_step_)(); !status) failure_ = status.error();
}

Status Recovery::describe_disks() {
  if (disks_.is_disk_opening() &&
      (!request_.accepts_loss() || state_.get_active_time() < resume_time_ + kOpenTimeout)) {
    return {};
  }
  // The store may be the foreign one.
  for (const auto& [id, disk] : disks_.list_disks(/*includes_foreign=*/true)) {
    inventory_.disks[id].disk = disk;
  }
  if (inventory_.disks.empty()) return make_error(ENXIO, "no storage server runs: start them");
  request_descriptions();
  next_step_ = &Recovery::list_backups;
  return {};
}

Status Recovery::list_backups() {
  revision_key_ = inventory_.find_revision_key();
  const std::vector<TargetId> diverged_disks = inventory_.compare_histories(store_head_);
  std::vector<TargetId> foreign_disks;
  for (const auto& [id, entry] : inventory_.disks) {
    const uint64_t key = entry.description.state().revision_key();
    if (key != 0 && key != revision_key_ && !entry.description.state().map().groups().empty()) {
      foreign_disks.push_back(id);
    }
    metadata::Head head;
    if (head.ParseFromString(entry.description.backup_head()) && is_usable(head)) {
      unread_backups_[{head.revision(), entry.description.backup_head()}].push_back(id);
    }
  }
  if (!foreign_disks.empty()) {
    return make_error(EINVAL,
                      "these disks hold another file system than most disks: {}. Mount the right "
                      "disks, or stop their servers",
                      join_disk_names(foreign_disks));
  }
  if (!diverged_disks.empty() && !request_.accepts_loss()) {
    SEAMFS_RETURN_IF_ERROR(check_disk_identities());  // A foreign revision looks diverged too.
    return make_error(ENOTRECOVERABLE,
                      "the cluster has served without changes that these disks have seen: {}. With "
                      "--accept-loss, each group keeps the copy that served last",
                      join_disk_names(diverged_disks));
  }
  if (image_ && !is_usable(image_->head)) {
    return make_error(EINVAL, "the backup file is of another file system than the disks");
  }
  if (image_) revision_key_ = image_->head.revision_key();
  store_stream_.emplace(state_);
  read_store();
  next_step_ = &Recovery::load_next_backup;
  return {};
}

// The copies of one backup may end at different frames, so each continues where the last ended.
// Earlier backups end before its first consistent frame.
Status Recovery::load_next_backup() {
  if (unread_backups_.empty()) {
    next_step_ = &Recovery::check_source;
  } else if (std::deque<TargetId>& holders = unread_backups_.begin()->second; !holders.empty()) {
    source_decoder_.rewind_to_frame_start();
    read_backup(holders.front());
    holders.pop_front();
  } else if (consider_source("the backup on " + describe_disk(last_supplier_))) {
    unread_backups_.clear();
  } else {
    unread_backups_.erase(unread_backups_.begin());
  }
  return {};
}

Status Recovery::check_disk_identities() const {
  std::vector<ClusterMap> maps;
  if (image_ && is_usable(image_->head)) maps.push_back(read_map_records(*image_));
  if (state_.head.revision_key() == revision_key_) maps.push_back(state_.map);
  const std::vector<TargetId> targets = inventory_.list_unidentified_disks(maps);
  // If no disk has a map, only the operator can identify those that are newer than the source.
  const bool has_no_maps = inventory_.find_revision_key() == 0;
  if (targets.empty() || (has_no_maps && request_.accepts_loss()) ||
      !SEAMFS_RULE("M12.unidentified_source")) {
    return {};
  }
  return make_error(
      EINVAL,
      "these disks have an unreadable metadata/state, and no map or backup shows that "
      "their data is of this file system: {}. Mount the right disks, stop their "
      "servers, or pass a backup file that names them with --from{}",
      join_disk_names(targets),
      has_no_maps ? ". --accept-loss uses them, and one of another installation "
                    "would then replace the bytes of all files"
                  : "");
}

Status Recovery::check_source() {
  SEAMFS_RETURN_IF_ERROR(check_disk_identities());
  if (!image_) {
    return make_error(ENOENT,
                      "none of the {} disks that are present has an intact metadata backup: start "
                      "the other servers, or pass a backup file with --from",
                      inventory_.disks.size());
  }
  unarchive_skipped_revisions(*image_);
  const ClusterMap map = inventory_.find_newest_map(*image_);
  auto missing_disks = inventory_.list_missing_disks(map);
  // A missing member may have copied its groups to any other missing disk, and continued with it.
  // That includes the disks of a server that has joined later, which no present map names.
  if (!missing_disks.empty() && SEAMFS_RULE("M5.missing_disks")) {
    missing_disks.merge(inventory_.list_missing_targets(map));
  }
  const std::string conflict = conflicting_source_name_.empty()
                                   ? ""
                                   : fmt::format(
                                         "{} is newer than the backup file, and each has changes "
                                         "that the other lacks. Omit --from to "
                                         "use the newer one. With --from and --accept-loss, its "
                                         "names and attributes are discarded",
                                         conflicting_source_name_);
  const bool may_hide_writes =
      SEAMFS_RULE("M5.unknown_server") ? !missing_disks.empty() : may_hide_changes(missing_disks);
  if (may_hide_writes && !request_.accepts_loss()) {
    return make_error(ENXIO,
                      "these disks are missing: {}. Mount them and start their servers. If they "
                      "are lost, repeat the command with --accept-loss{}",
                      join_disk_names(std::views::keys(missing_disks)),
                      conflict.empty() ? "" : ". Also, " + conflict);
  }
  if (!conflict.empty() && !request_.accepts_loss())
    return make_error(ENOTRECOVERABLE, "{}", conflict);
  next_step_ = &Recovery::build_image;
  if (is_image_exact(inventory_, *image_)) return {};

  // All sessions end, so nothing may be saved after the listing, or be cached after the recovery.
  // A session keeps the timeout that it was opened with.
  Duration timeout = state_.context.options.session_timeout;
  for (const auto& [id, session] : map.sessions) {
    timeout = std::max<Duration>(timeout, session.timeout_ms() * 1ms);
  }
  wire::DiskCommand command;
  command.set_stop_serving(true);
  for (const auto& [id, entry] : inventory_.disks) {
    send_command(id, command, [this, timeout](const wire::DiskReply& /*reply*/) {
      resume_time_ = state_.get_active_time() + add_drift_margin(timeout);
    });
  }
  next_step_ = &Recovery::list_files;
  return {};
}

Status Recovery::list_files() {
  const ClusterMap map = inventory_.find_newest_map(*image_);
  if (SEAMFS_RULE("M5.damaged_state")) {
    inventory_.damaged_states = inventory_.list_damaged_states(map);
  }
  for (const auto& [id, entry] : inventory_.disks) {
    for (const auto& copy : entry.description.copies()) {
      if (copy.group() < map.groups.size()) read_files(id, copy.group(), 0);
    }
  }
  request_descriptions();
  next_step_ = &Recovery::build_image;
  return {};
}

Status Recovery::build_image() {
  const bool keeps_trash = has_every_restore(inventory_, *image_);
  const ClusterMap map =
      recover_image(inventory_, request_, state_.context.runtime, store_head_, *image_);
  image_->head.mutable_last_recovery()->set_source(source_name_);
  if (!image_->head.last_recovery().is_exact()) {
    namespace_recovery_ =
        NamespaceRecovery::create(inventory_, map, state_.context.options.stripes, request_,
                                  state_.context.runtime.get_wall_time_ns(), keeps_trash, *image_);
  }
  next_step_ = &Recovery::edit_namespace;
  return {};
}

Status Recovery::edit_namespace() {
  const Result<bool> is_finished = namespace_recovery_ ? namespace_recovery_->run_step() : true;
  SEAMFS_RETURN_IF_ERROR(is_finished);
  if (!*is_finished) return {};
  // An empty store needs no migration.
  if (store_records_.empty() && image_->head.checksum_state() != metadata::Head::NO_RECORDS) {
    state_.head.set_checksum_state(metadata::Head::ALL_RECORDS);
  }
  next_step_ = &Recovery::write_records;
  return {};
}

void Recovery::write_next_difference() {
  RecordMap& records = image_->records;
  const bool is_image_next =
      store_records_.empty() ||
      (!records.empty() && records.begin()->first < store_records_.begin()->first);
  const std::string key = (is_image_next ? records : store_records_).begin()->first;
  const auto take_value = [&key](RecordMap& source) {
    auto record = source.extract(key);
    return record ? std::move(record.mapped()) : std::string();
  };
  std::string value = take_value(records);
  if (value != take_value(store_records_)) state_.write_value(key, std::move(value));
}

// Only the difference is written, which for an old store is usually one transaction.
Status Recovery::write_records() {
  state_.mark_changed();
  state_.head.set_is_recovering(true);
  for (size_t count = 0; !image_->records.empty() || !store_records_.empty(); ++count) {
    if (count == kMaxRecordsPerStep || state_.is_batch_full()) return {};
    write_next_difference();
  }

  metadata::Head& head = image_->head;
  head.set_format_version(keys::kFormatVersion);
  head.set_term(std::max(head.term(), state_.head.term()));
  head.set_term_nonce(state_.head.term_nonce());
  head.set_checksum_state(state_.head.checksum_state());
  head.set_is_serving(false);
  head.set_revision(head.revision() - 1);  // The commit increments it.
  state_.head = head;
  next_step_ = &Recovery::finish;
  return {};
}

Status Recovery::finish() {
  spdlog::warn("the metadata was recovered from {}: revision={}", source_name_,
               state_.head.revision());
  next_step_ = nullptr;
  return {};
}

void Recovery::send_command(TargetId target, wire::DiskCommand command,
                            std::move_only_function<void(wire::DiskReply)> handler) {
  ++pending_count_;
  // A backup ends where it cannot be read, as it does at a corrupt frame.
  const bool ignores_disk_errors = command.has_read_backup_offset();
  auto handle_reply = [this, target, ignores_disk_errors,
                       handler = std::move(handler)](Result<wire::DiskReply> reply) mutable {
    --pending_count_;
    if (reply || (ignores_disk_errors && reply.error().code == EIO)) {
      return handler(std::move(reply).value_or(wire::DiskReply()));
    }
    failure_ = make_error(EIO, "{} failed during the recovery: {}. Run the command again",
                          describe_disk(target), reply.error().message)
                   .error();
  };
  disks_.send_command(inventory_.disks.at(target).disk, std::move(command),
                      scope_.bind(std::move(handle_reply)));
}

void Recovery::request_descriptions() {
  wire::DiskCommand command;
  command.set_describe(true);
  for (auto& [id, entry] : inventory_.disks) {
    send_command(id, command, [this, id, &entry](wire::DiskReply reply) {
      entry.description = std::move(*reply.mutable_description());
      read_file_section(id);
    });
  }
}

// Reads the first of the disk's sections that no other disk supplies, and then the others.
void Recovery::read_file_section(TargetId target) {
  for (const auto& key : inventory_.disks.at(target).list_section_keys()) {
    if (!inventory_.file_sections.try_emplace(key).second) continue;
    wire::DiskCommand command;
    command.set_read_file_section(key.first);
    return send_command(target, std::move(command), [this, target, key](wire::DiskReply reply) {
      inventory_.file_sections[key] = std::move(*reply.mutable_file_section());
      read_file_section(target);
    });
  }
}

void Recovery::read_store() {
  ++pending_count_;
  store_stream_->read_frame([this](const BackupStream::Frame& frame) {
    --pending_count_;
    store_decoder_.append_bytes(frame.bytes);
    source_decoder_.append_bytes(frame.bytes);
    if (!frame.is_consistent) return read_store();
    if (auto image = store_decoder_.take_image()) store_records_ = std::move(image->records);
    if (!state_.get_corruption()) {
      consider_source("etcd");
    } else if (auto image = source_decoder_.take_image()) {
      discarded_records_.push_back(std::move(image->records));
    }
    store_stream_.reset();
  });
}

void Recovery::read_backup(TargetId target) {
  wire::DiskCommand command;
  command.set_read_backup_offset(source_decoder_.get_offset());
  send_command(target, std::move(command), [this, target](const wire::DiskReply& reply) {
    const uint64_t consistent_size = source_decoder_.get_consistent_size();
    source_decoder_.append_bytes(reply.backup_bytes());
    if (source_decoder_.get_consistent_size() > consistent_size) last_supplier_ = target;
    if (!reply.backup_bytes().empty()) read_backup(target);
  });
}

void Recovery::read_files(TargetId target, GroupId group, InodeId first_inode) {
  wire::DiskCommand command;
  command.mutable_list_files()->set_group(group);
  command.mutable_list_files()->set_first_inode(first_inode);
  send_command(target, std::move(command), [this, target, group](const wire::DiskReply& reply) {
    // A recovery since the image may have derived another layout for any of its files. One before
    // it may have derived layouts without the chunks of missing disks.
    const bool may_have_wrong_layouts =
        inventory_.get_seen_revision() >= image_->head.revision() + kRecoverySkippedRevisions ||
        !image_->head.last_recovery().unlisted_disk_ids().empty();
    for (const wire::StoredFile& file : reply.files()) {
      if (!inventory_.damaged_states.empty()) {
        inventory_.file_holders[file.inode()].emplace(target, group);
      }
      const std::string key = keys::make_key(keys::kInode, file.inode());
      if (may_have_wrong_layouts ||
          image_->get_record<metadata::InodeRecord>(key).inode().link_count() == 0) {
        auto& parts = inventory_.files[file.inode()];
        parts.push_back(file);
        read_chunks(target, file.inode(), parts.size() - 1, 0);
      }
    }
    if (!reply.files().empty()) read_files(target, group, reply.files().rbegin()->inode() + 1);
  });
}

void Recovery::read_chunks(TargetId target, InodeId inode, size_t part_index,
                           uint64_t first_chunk) {
  wire::DiskCommand command;
  command.mutable_list_chunks()->set_group(inventory_.files.at(inode)[part_index].group());
  command.mutable_list_chunks()->set_inode(inode);
  command.mutable_list_chunks()->set_first_chunk(first_chunk);
  send_command(target, std::move(command), [=, this](const wire::DiskReply& reply) {
    for (const uint64_t index : reply.chunks()) {
      add_stored_chunk(index, inventory_.files.at(inode)[part_index]);
    }
    if (!reply.chunks().empty())
      read_chunks(target, inode, part_index, *reply.chunks().rbegin() + 1);
  });
}

bool Recovery::is_usable(const metadata::Head& head) const {
  return head.cluster_id() == state_.head.cluster_id() && !head.is_recovering() &&
         (revision_key_ == 0 || head.revision_key() == revision_key_) &&
         head.revision() < inventory_.revision_limit;
}

bool Recovery::consider_source(std::string name) {
  auto image = source_decoder_.take_image();
  if (!image) {
    spdlog::warn("the recovery skips {}: {}", name, image.error().message);
    return false;
  }
  const bool is_valid = is_usable(image->head) && !image->list_records(keys::kGroup).empty();
  // After a recovery that lacked the file's changes, only the operator can choose the source.
  const bool lacks_file = image_ && source_name_ == kFileSourceName &&
                          contains_value(image->head.replaced_revisions(), image_->head.revision());
  if (is_valid && lacks_file) {
    conflicting_source_name_ = std::move(name);
  } else if (is_valid && (!image_ || image->head.revision() >= image_->head.revision())) {
    std::swap(image_ ? *image_ : image_.emplace(), *image);
    source_name_ = std::move(name);
  }
  discarded_records_.push_back(std::move(image->records));
  return is_valid;
}

}  // namespace seamfs
