#include "manager/service/files/truncation_table.h"

#include <sys/stat.h>

#include "manager/service/files/audit_log.h"
#include "manager/service/files/file_measurement.h"
#include "manager/service/files/loss_table.h"
#include "manager/service/files/protection.h"
#include "manager/service/storage/keys.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

constexpr size_t kMaxPendingCalls = 100'000;
constexpr int kMaxCallersPerTruncation = 1000;
constexpr size_t kMaxOperationsPerBatch = 2000;
constexpr size_t kMaxBytesPerBatch = kMiB;
constexpr size_t kMaxResizedGroupsPerBatch = 65'536;

bool changes_protection(const metadata::TruncationRecord& record) {
  return record.has_is_sealed() || record.has_write_once_call();
}

}  // namespace

void TruncationTable::load_truncation(const metadata::TruncationRecord& record) {
  SEAMFS_COVER("manager.truncation_resumed");
  const InodeId inode = record.truncation().inode();
  wire::Truncation& truncation = *files_[inode].running.emplace(record).mutable_truncation();
  if (!truncation.has_layout()) {
    encode_layout({inode, truncation.format1_group_count()}, truncation.mutable_layout());
  }
  state_.map.truncations[inode] = truncation;
  for (const auto& caller : record.callers()) {
    connection_by_call_[{caller.session(), caller.request_id()}] = 0;
  }
}

Status TruncationTable::enqueue_truncation(const Request& request) {
  const CallId id{request.message.session(), request.message.request_id()};
  if (const auto call = connection_by_call_.find(id); call != connection_by_call_.end()) {
    call->second = request.connection;
    return {};
  }
  const InodeId inode = request.message.namespace_request().inode();
  const uint64_t size = request.message.namespace_request().truncate().size();
  if (size > kMaxFileBytes) return make_error(EFBIG, "size={} exceeds {}", size, kMaxFileBytes);
  const auto record = inodes_.find_inode(inode);
  SEAMFS_RETURN_IF_ERROR(record);
  if (const uint32_t mode = record->inode().mode(); !S_ISREG(mode)) {
    return make_error(S_ISDIR(mode) ? EISDIR : EINVAL, "inode={} is not a regular file", inode);
  }
  SEAMFS_RETURN_IF_ERROR(state_.map.check_layout_certain(inode));
  if (connection_by_call_.size() >= kMaxPendingCalls) {
    return make_error(EAGAIN, "{} truncations are pending", connection_by_call_.size());
  }
  connection_by_call_[id] = request.connection;
  const wire::NamespaceRequest& call = request.message.namespace_request();
  const auto is_sealed = call.set_protection().has_is_sealed()
                             ? std::optional(call.set_protection().is_sealed())
                             : std::nullopt;
  files_[inode].queue.push_back({id, size,
                                 call.truncate().is_grow_only() || call.has_set_protection(),
                                 is_sealed, call.actor()});
  if (call.has_set_protection() && !is_sealed) files_[inode].queue.back().write_once_call = call;
  files_[inode].queue.back().confirms_size = call.truncate().confirms_size();
  if (call.set_protection().is_sealed() && call.set_protection().has_max_sealed_size()) {
    files_[inode].queue.back().max_sealed_size = call.set_protection().max_sealed_size();
  }
  return {};
}

bool TruncationTable::has_pending_protection_change(InodeId inode) const {
  const auto file = files_.find(inode);
  if (file == files_.end()) return false;
  return (file->second.running && changes_protection(*file->second.running)) ||
         std::ranges::any_of(file->second.queue, &QueuedCall::changes_protection);
}

bool TruncationTable::has_pending_call(SessionId session) const {
  const auto call = connection_by_call_.lower_bound({session, 0});
  return call != connection_by_call_.end() && call->first.first == session;
}

void TruncationTable::handle_progress(TargetId sender, const wire::TruncationProgress& progress) {
  const auto entry = std::ranges::find_if(files_, [&progress](const auto& candidate) {
    const auto& running = candidate.second.running;
    return running && running->truncation().id() == progress.id();
  });
  if (entry == files_.end()) return;
  File& file = entry->second;
  const wire::Truncation& truncation = file.running->truncation();
  if (truncation.phase() != progress.phase()) return;
  const FileLayout layout = decode_layout(truncation.layout());
  for (const GroupId id : progress.groups()) {
    const auto group = state_.map.groups.find(id);
    if (!layout.contains_group(id) || group == state_.map.groups.end()) continue;
    if (group->second.lease_epoch() == 0 || group->second.primary() != sender) continue;
    file.completed_groups[id] = group->second.lease_epoch();
    file.resized_groups.erase(id);
    if (std::ranges::count(progress.resized_groups(), id) > 0) file.resized_groups.insert(id);
  }
}

void TruncationTable::advance_truncations() {
  // These have a budget of their own, so that namespace calls that fill batches delay none.
  const size_t operation_limit = state_.get_operation_count() + kMaxOperationsPerBatch;
  const size_t byte_limit = state_.get_byte_count() + kMaxBytesPerBatch;
  size_t group_count = 0;
  for (auto next = files_.begin();
       next != files_.end() && group_count < kMaxResizedGroupsPerBatch &&
       state_.get_operation_count() < operation_limit && state_.get_byte_count() < byte_limit;) {
    auto& [inode, file] = *next;
    if (!file.running) {
      start_truncation(inode, file);
    } else if (state_.map.is_deleted(inode)) {
      SEAMFS_COVER("manager.truncation_of_deleted_file");
      finish_truncation(file, make_error(ESTALE, "inode={} was deleted", inode));
    } else if (is_phase_complete(file)) {
      const wire::Truncation& truncation = file.running->truncation();
      if (file.running->has_is_sealed()) {
        finish_seal(inode, file);
      } else if (file.running->has_write_once_call()) {
        finish_write_once_change(inode, file);
      } else if (truncation.phase() == wire::Truncation::FREEZING) {
        if (truncation.is_grow_only() ||
            suspensions_.record_truncation(inode, truncation.size(), operation_limit)) {
          group_count += start_applying(file);
        }
      } else {
        if (!truncation.is_grow_only() || file.running->confirms_size()) {
          limit_file_loss(state_, inode, truncation.size());
        }
        if (!truncation.is_grow_only()) reservations_.handle_truncation(inode, truncation.size());
        finish_truncation(file, file.running->reply());
      }
    }
    next = file.running || !file.queue.empty() ? std::next(next) : files_.erase(next);
  }
}

// Consecutive calls with one size are concurrent, so one truncation serves them all.
void TruncationTable::start_truncation(InodeId inode, File& file) {
  auto record = inodes_.find_inode(inode);
  const auto path = record ? inodes_.find_path(*record) : std::unexpected(record.error());
  if (!path && path.error().code == kCacheMiss) return;
  metadata::TruncationRecord running;
  wire::Truncation& truncation = *running.mutable_truncation();
  for (; !file.queue.empty() && running.callers_size() < kMaxCallersPerTruncation;
       file.queue.pop_front()) {
    const auto& [id, size, is_grow_only, is_sealed, actor, max_sealed_size, confirms_size,
                 write_once_call] = file.queue.front();
    const bool is_protection_call = file.queue.front().changes_protection();
    if (!running.callers().empty() && (is_protection_call || changes_protection(running))) break;
    Status status = path ? sessions_.check_active(id.first) : std::unexpected(path.error());
    if (status && !is_protection_call) {
      status = is_grow_only ? check_unsealed(*record) : check_unprotected(*record);
    } else if (status && record->inode().link_count() == 0) {
      status = make_error(ENOENT, "inode={} was deleted", inode);
    }
    if (!status) {
      complete_call(id, std::unexpected(status.error()));
    } else if (running.callers().empty() ||
               (size == truncation.size() && is_grow_only == truncation.is_grow_only())) {
      if (running.callers().empty()) record_start(file.queue.front(), *path, *record);
      if (is_sealed.has_value()) running.set_is_sealed(*is_sealed);
      if (write_once_call) *running.mutable_write_once_call() = *write_once_call;
      if (max_sealed_size && !record->inode().is_sealed()) {
        running.set_max_sealed_size(*max_sealed_size);
      }
      if (confirms_size) running.set_confirms_size(true);
      truncation.set_size(size);
      truncation.set_is_grow_only(is_grow_only);
      metadata::TruncationRecord::Caller& caller = *running.add_callers();
      caller.set_session(id.first);
      caller.set_request_id(id.second);
    } else {
      break;
    }
  }
  if (running.callers().empty()) return;

  const wire::Inode& attributes = record->inode();
  *running.mutable_reply()->mutable_inode() = attributes;
  // One transaction saves the reply for every caller. It grants no lease, so no client caches it.
  running.mutable_reply()->mutable_inode()->clear_extended_attributes();

  state_.head.set_last_truncation(state_.head.last_truncation() + 1);
  truncation.set_id(state_.head.last_truncation());
  truncation.set_inode(inode);
  truncation.set_start_revision(state_.get_next_revision());
  *truncation.mutable_layout() = attributes.layout();
  const bool needs_freeze = !truncation.is_grow_only() || changes_protection(running);
  file.running = std::move(running);
  set_phase(file, needs_freeze ? wire::Truncation::FREEZING : wire::Truncation::APPLYING);
}

void TruncationTable::record_start(const QueuedCall& call, const std::string& path,
                                   metadata::InodeRecord& record) {
  const InodeId inode = record.inode().id();
  if (call.write_once_call) return;  // The writes that were accepted before it are saved first.
  if (call.is_sealed.has_value()) {
    append_audit_event(state_, {*call.is_sealed ? "seal" : "unseal", &call.actor, inode, path});
    // No write lease may follow the revokes. A seal is lifted only after them.
    if (*call.is_sealed) set_seal(inode, true);
    return;
  }
  if (!call.is_grow_only) {
    append_audit_event(state_,
                       {"truncate", &call.actor, inode, path, fmt::format("size={}", call.size)});
  }
  wire::Inode& attributes = *record.mutable_inode();
  const int64_t now_ns = state_.context.runtime.get_wall_time_ns();
  attributes.set_modification_time_ns(now_ns);
  attributes.set_change_time_ns(now_ns);
  attributes.set_data_time_baseline_ns(now_ns);
  inodes_.save_inode(record);
}

size_t TruncationTable::start_applying(File& file) {
  wire::Truncation& truncation = *file.running->mutable_truncation();
  truncation.mutable_resized_groups()->Add(file.resized_groups.begin(), file.resized_groups.end());
  // The change of a single group is atomic.
  if (file.resized_groups.size() > 1) truncation.set_apply_revision(state_.get_next_revision());
  set_phase(file, wire::Truncation::APPLYING);
  return truncation.resized_groups().size();
}

void TruncationTable::finish_seal(InodeId inode, File& file) {
  if (file.running->has_max_sealed_size()) {
    const auto measured = measure_file(inode, file);
    if (!measured) return;
    if (const uint64_t max_size = file.running->max_sealed_size(); measured->size() > max_size) {
      const auto record = inodes_.find_inode(inode);
      const auto path = record ? inodes_.find_path(*record) : std::unexpected(record.error());
      if (!path && path.error().code == kCacheMiss) return;
      append_audit_event(state_, {"unseal", nullptr, inode, path.value_or(""), "it has grown"});
      set_seal(inode, false);
      return finish_truncation(
          file, make_error(EBUSY, "the file grew from {} to {} bytes during the check", max_size,
                           measured->size()));
    }
  }
  set_seal(inode, file.running->is_sealed());
  if (file.running->is_sealed()) reservations_.release_reservation(inode);
  finish_truncation(file, wire::NamespaceReply());
}

void TruncationTable::finish_write_once_change(InodeId inode, File& file) {
  const wire::NamespaceRequest& call = file.running->write_once_call();
  auto record = inodes_.find_inode(inode);
  if (record && extends_writable_header(state_, call, record->inode())) {
    const auto measured = measure_file(inode, file);
    if (!measured) return;
    if (measured->stored_bytes() != 0) {
      return finish_truncation(
          file, make_error(EPERM,
                           "inode={} is write-once and had saved bytes before it got the survey "
                           "attribute, so its header cannot become writable",
                           inode));
    }
  }
  const Status status =
      record ? set_protection(state_, inodes_, call, *record) : std::unexpected(record.error());
  if (status) return finish_truncation(file, wire::NamespaceReply());
  if (status.error().code != kCacheMiss) finish_truncation(file, std::unexpected(status.error()));
}

std::optional<wire::StoredFile> TruncationTable::measure_file(InodeId inode, File& file) {
  if (file.measurement) {
    if (!*file.measurement) return std::nullopt;
    if (const Result<wire::StoredFile>& measured = **file.measurement) return *measured;
  }
  file.measurement = std::make_shared<std::optional<Result<wire::StoredFile>>>();
  measure_files(state_.map, disks_, {inode}, [measurement = file.measurement](const auto& files) {
    if (files) {
      measurement->emplace(files->front());
    } else {
      measurement->emplace(std::unexpect, files.error());
    }
  });
  return std::nullopt;
}

void TruncationTable::set_seal(InodeId inode, bool is_sealed) {
  if (state_.map.files.is_sealed(inode) == is_sealed) return;
  wire::MapUpdate change;
  wire::Seal& seal = *change.add_seals();
  seal.set_inode(inode);
  if (is_sealed) seal.set_revision(state_.get_next_revision());
  state_.write_value(keys::make_key(keys::kSeal, inode), is_sealed ? seal.SerializeAsString() : "");
  state_.change_map(std::move(change));
}

void TruncationTable::finish_truncation(File& file, const Result<wire::NamespaceReply>& reply) {
  set_phase(file, wire::Truncation::DONE);
  for (const auto& caller : file.running->callers()) {
    complete_call({caller.session(), caller.request_id()}, reply);
  }
  file.running.reset();
  file.measurement.reset();
}

void TruncationTable::set_phase(File& file, wire::Truncation::Phase phase) {
  wire::Truncation& truncation = *file.running->mutable_truncation();
  truncation.set_phase(phase);
  file.completed_groups.clear();
  file.resized_groups.clear();
  const std::string key = keys::make_key(keys::kTruncation, truncation.inode());
  if (phase == wire::Truncation::DONE) {
    state_.delete_record(key);
    state_.head.set_thaw_revision(
        std::max(state_.head.thaw_revision(), truncation.start_revision()));
  } else {
    state_.put_record(key, *file.running);
  }
  wire::MapUpdate change;
  *change.add_truncations() = truncation;
  change.set_thaw_revision(state_.head.thaw_revision());
  state_.change_map(std::move(change));
}

bool TruncationTable::is_phase_complete(const File& file) const {
  return file.completed_groups.size() == file.running->truncation().layout().group_count() &&
         std::ranges::all_of(file.completed_groups, [this](const auto& entry) {
           return state_.map.groups.at(entry.first).lease_epoch() == entry.second;
         });
}

void TruncationTable::complete_call(CallId id, const Result<wire::NamespaceReply>& reply) {
  const auto [session, request_id] = id;
  const Caller caller{connection_by_call_[id], request_id};
  connection_by_call_.erase(id);
  if (!reply) return state_.respond_with_error(caller, reply.error());
  results_.save_result(session, request_id, *reply);
  state_.respond_after_backup(caller, *reply);
}

}  // namespace seamfs
