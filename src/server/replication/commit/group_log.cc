#include "server/replication/commit/group_log.h"

#include "server/replication/commit/group_history.h"

namespace seamfs::replication {
namespace {

constexpr uint64_t kStoredBytesPerExtent = 16;  // An estimate, without its inline bytes.

bool is_marker(Version version) { return version.sequence == 0; }

uint64_t estimate_memory_bytes(const LogEntry& entry) {
  const ExtentList& extents = entry.mutation.extents;
  return sizeof(LogEntry) + extents.size() * (sizeof(Extent) + sizeof(Version)) +
         count_inline_bytes(extents);
}

}  // namespace

GroupLog::GroupLog(ReplicationContext& context, GroupId group) : context_(context), group_(group) {
  wire::ReplicaMetadata metadata;
  const bool is_valid = metadata.ParseFromString(context.store.get_group_metadata(group));
  state_.version = context.store.get_group_version(group);
  data_version_limit_ = decode_version(metadata.data_version_limit());
  state_.data_version = is_marker(state_.version) || state_.version <= data_version_limit_
                            ? decode_version(metadata.data_version())
                            : state_.version;
  state_.committed_version = saved_commit_point_ = decode_version(metadata.committed_version());
  state_.replicated_version = saved_replicated_version_ =
      metadata.has_replicated_version() ? decode_version(metadata.replicated_version())
                                        : state_.committed_version;
  exact_disk_id_ = state_.version == Version{} ? get_disk_id() : metadata.disk_id();
  state_.is_partial = !matches_disk(exact_disk_id_, get_disk_id());
  is_exact_ = is_valid && !metadata.is_inexact() && !state_.is_partial;
  commit_before_resync_ = decode_version(metadata.commit_before_resync());
  history_ = load_history(metadata, state_.version, state_.data_version);
  set_scrub_state(metadata.scrub());
  saved_scrub_state_ = get_scrub_state().SerializeAsString();
}

DiskId GroupLog::get_disk_id() const { return context_.map.targets.at(context_.target).disk_id(); }

Version GroupLog::get_known_commit(const wire::Group& group, Version limit) const {
  const Version version =
      std::min(limit, std::max(state_.committed_version, commit_before_resync_));
  const bool may_have_diverged = state_.is_partial || group.has_loss() ||
                                 has_lost_history(group, {.committed_version = version});
  return may_have_diverged ? Version{} : version;
}

void GroupLog::append_entry(LogEntry entry, Task on_durable) {
  SEAMFS_CHECK(is_exact_ && entry.previous_version == state_.version, "group={}", group_);
  if (is_marker(entry.mutation.version)) record_epoch_end(history_, state_.version);
  if (entry.mutation.kind == Mutation::Kind::kTruncate) {
    findings_.erase_range(entry.mutation.inode, {entry.mutation.truncate_size, UINT64_MAX});
  }
  if (entry.mutation.keeps_data_version) {
    // The limit is stored first, so that no crash turns the entry into a write.
    data_version_limit_ = entry.mutation.version;
    context_.store.append(make_metadata_mutation(state_.version, false), [] {});
  }
  state_.version = entry.mutation.version;
  if (!is_marker(state_.version) && !entry.mutation.keeps_data_version)
    state_.data_version = state_.version;
  context_.repairer.record_entry(entry);
  changes_.record_mutation(entry.mutation);
  apply_mutation(entry.mutation, std::move(on_durable));
  tail_.push_back(std::move(entry));
}

void GroupLog::apply_unordered(Mutation mutation, Task on_durable) {
  mutation.sets_group_version = false;
  apply_mutation(std::move(mutation), std::move(on_durable));
}

void GroupLog::mark_inexact() {
  is_exact_ = false;
  clear_tail();
  commit_before_resync_ =
      state_.is_partial ? Version{} : std::max(commit_before_resync_, state_.committed_version);
  // After an accepted loss, the resync may remove what this copy knew to be committed.
  state_.committed_version = saved_commit_point_ = {};
  state_.replicated_version = saved_replicated_version_ = {};
  context_.store.append(make_metadata_mutation(state_.version, false), [] {});
}

void GroupLog::mark_exact(Version version, Version data_version, wire::GroupHistory history,
                          Task on_durable) {
  history_ = std::move(history);
  is_exact_ = true;
  exact_disk_id_ = get_disk_id();
  state_.is_partial = false;
  state_.version = version;
  state_.data_version = data_version;
  data_version_limit_ = version;
  context_.store.append(make_metadata_mutation(version, true), std::move(on_durable));
}

void GroupLog::clear_tail() {
  retained_count_ = 0;
  retained_bytes_ = 0;
  tail_.clear();
}

void GroupLog::record_commit(Version committed, Version trim_version) {
  for (; retained_count_ < tail_.size() && tail_[retained_count_].mutation.version <= committed;
       ++retained_count_) {
    retained_bytes_ += estimate_memory_bytes(tail_[retained_count_]);
  }
  for (; retained_count_ > 0 && tail_.front().mutation.version <= trim_version; --retained_count_) {
    retained_bytes_ -= estimate_memory_bytes(tail_.front());
    tail_.pop_front();
  }
  const Version data_version = std::min(committed, state_.data_version);
  if (!is_marker(data_version)) {
    state_.committed_version = std::max(state_.committed_version, data_version);
  }
  state_.replicated_version =
      std::max(state_.replicated_version, std::min(trim_version, state_.committed_version));
}

void GroupLog::save_commit_point() {
  std::string scrub_state = get_scrub_state().SerializeAsString();
  if (saved_commit_point_ == state_.committed_version &&
      saved_replicated_version_ == state_.replicated_version && saved_scrub_state_ == scrub_state) {
    return;
  }
  saved_scrub_state_ = std::move(scrub_state);
  saved_commit_point_ = state_.committed_version;
  saved_replicated_version_ = state_.replicated_version;
  context_.store.append(make_metadata_mutation(state_.version, false), [] {});
}

wire::GroupScrubState GroupLog::get_scrub_state() const {
  wire::GroupScrubState state = scrub_progress_;
  if (scrub_cursor_) encode_key(*scrub_cursor_, state.mutable_cursor());
  *state.mutable_findings() = findings_.encode();
  return state;
}

void GroupLog::set_scrub_state(const wire::GroupScrubState& state) {
  scrub_cursor_ = state.has_cursor() ? std::optional(decode_key(state.cursor())) : std::nullopt;
  scrub_progress_ = state;
  scrub_progress_.clear_cursor();
  scrub_progress_.clear_findings();
  findings_ = {};
  findings_.add_findings(state.findings());
}

bool GroupLog::has_tail_from(Version version) const {
  return is_exact_ && (version == state_.version ||
                       std::ranges::binary_search(tail_, version, {}, &LogEntry::previous_version));
}

Version GroupLog::send_tail(Version version, const Route& route, uint64_t max_bytes) {
  uint64_t byte_count = 0;
  for (auto entry = std::ranges::lower_bound(tail_, version, {}, &LogEntry::previous_version);
       entry != tail_.end() && byte_count < max_bytes; ++entry) {
    send_entry(context_.channels, route, *entry);
    byte_count += count_inline_bytes(entry->mutation.extents) +
                  entry->mutation.extents.size() * kStoredBytesPerExtent;
    version = entry->mutation.version;
  }
  return version;
}

std::vector<LogEntry> GroupLog::list_tail_entries(ChunkId chunk) const {
  std::vector<LogEntry> entries;
  for (const LogEntry& entry : tail_) {
    if (entry.mutation.inode != chunk.inode) continue;
    for (LogEntry& part : split_by_chunk(entry)) {
      if (get_affected_chunk(part.mutation) == chunk) entries.push_back(std::move(part));
    }
  }
  return entries;
}

void GroupLog::erase_truncated_findings(Version version, FindingList& findings) const {
  for (auto entry = std::ranges::lower_bound(tail_, version, {}, &LogEntry::previous_version);
       entry != tail_.end(); ++entry) {
    if (const Mutation& mutation = entry->mutation; mutation.kind == Mutation::Kind::kTruncate) {
      findings.erase_range(mutation.inode, {mutation.truncate_size, UINT64_MAX});
    }
  }
}

void GroupLog::apply_mutation(Mutation mutation, Task on_durable) {
  if (mutation.kind == Mutation::Kind::kSetGroupMetadata ||
      context_.map.is_deleted(mutation.inode)) {
    mutation = make_metadata_mutation(mutation.version, mutation.sets_group_version);
  }
  SEAMFS_CHECK(mutation.group == group_, "group={} expected_group={}", mutation.group, group_);
  context_.store.append(std::move(mutation), std::move(on_durable));
}

Mutation GroupLog::make_metadata_mutation(Version version, bool sets_group_version) const {
  wire::ReplicaMetadata metadata;
  metadata.set_is_inexact(!is_exact_);
  metadata.set_disk_id(exact_disk_id_);
  encode_version(state_.data_version, metadata.mutable_data_version());
  if (data_version_limit_ > state_.data_version) {
    encode_version(data_version_limit_, metadata.mutable_data_version_limit());
  }
  encode_version(state_.committed_version, metadata.mutable_committed_version());
  if (state_.replicated_version != state_.committed_version) {
    encode_version(state_.replicated_version, metadata.mutable_replicated_version());
  }
  *metadata.mutable_scrub() = get_scrub_state();
  *metadata.mutable_history() = history_;
  encode_version(commit_before_resync_, metadata.mutable_commit_before_resync());
  return {.kind = Mutation::Kind::kSetGroupMetadata,
          .group = group_,
          .version = version,
          .sets_group_version = sets_group_version,
          .group_metadata = metadata.SerializeAsString()};
}

}  // namespace seamfs::replication
