#include "server/replication/group_log.h"

namespace seamfs::replication {

GroupLog::GroupLog(ReplicationContext& context, GroupId group)
    : context_(context), group_(group), version_(context.store.get_group_version(group)) {
  wire::ReplicaMetadata metadata;
  is_exact_ =
      metadata.ParseFromString(context.store.get_group_metadata(group)) && !metadata.is_inexact();
}

void GroupLog::append_entry(LogEntry entry, Task on_durable) {
  SEAMFS_CHECK(is_exact_ && entry.previous_version == version_, "group={}", group_);
  version_ = entry.mutation.version;
  context_.repairer.record_entry(entry);
  apply_mutation(entry.mutation, std::move(on_durable));
  tail_.push_back(std::move(entry));
}

void GroupLog::apply_unordered(Mutation mutation, Task on_durable) {
  mutation.sets_group_version = false;
  apply_mutation(std::move(mutation), std::move(on_durable));
}

void GroupLog::mark_inexact() {
  is_exact_ = false;
  tail_.clear();
  context_.store.append(make_metadata_mutation(version_, false), [] {});
}

void GroupLog::mark_exact(Version version, Task on_durable) {
  is_exact_ = true;
  version_ = version;
  context_.store.append(make_metadata_mutation(version, true), std::move(on_durable));
}

void GroupLog::trim_tail(Version committed) {
  while (!tail_.empty() && tail_.front().mutation.version <= committed) tail_.pop_front();
}

bool GroupLog::has_tail_from(Version version) const {
  return is_exact_ && (version == version_ ||
                       std::ranges::binary_search(tail_, version, {}, &LogEntry::previous_version));
}

void GroupLog::send_tail(Version version, const Route& route) {
  for (const LogEntry& entry : tail_) {
    if (entry.previous_version >= version) send_entry(context_.channels, route, entry);
  }
}

std::vector<LogEntry> GroupLog::list_tail_entries(ChunkId chunk) const {
  std::vector<LogEntry> entries;
  std::ranges::copy_if(tail_, std::back_inserter(entries), [chunk](const LogEntry& entry) {
    return get_affected_chunk(entry.mutation) == chunk;
  });
  return entries;
}

void GroupLog::apply_mutation(Mutation mutation, Task on_durable) {
  if (context_.map.is_deleted(mutation.inode)) {
    mutation = make_metadata_mutation(mutation.version, mutation.sets_group_version);
  }
  context_.store.append(std::move(mutation), std::move(on_durable));
}

Mutation GroupLog::make_metadata_mutation(Version version, bool sets_group_version) const {
  wire::ReplicaMetadata metadata;
  metadata.set_is_inexact(!is_exact_);
  return {.kind = Mutation::Kind::kSetGroupMetadata,
          .group = group_,
          .version = version,
          .sets_group_version = sets_group_version,
          .group_metadata = metadata.SerializeAsString()};
}

}  // namespace seamfs::replication
