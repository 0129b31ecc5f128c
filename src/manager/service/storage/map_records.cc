#include "manager/service/storage/map_records.h"

#include "manager/service/files/inode_table.h"
#include "shared/protocol/conversions.h"

namespace seamfs {

ClusterMap read_map_records(const MetadataImage& image) {
  wire::MapUpdate update;
  update.set_revision(image.head.revision());
  for (const auto& record : image.parse_records<metadata::TargetRecord>(keys::kServer)) {
    *update.add_targets() = record.target();
  }
  for (const auto& group : image.parse_records<wire::Group>(keys::kGroup)) {
    *update.add_groups() = group;
  }
  for (const auto& set : image.parse_records<wire::StripeSet>(keys::kStripeSet)) {
    *update.add_stripe_sets() = set;
  }
  for (const auto& record : image.parse_records<metadata::TruncationRecord>(keys::kTruncation)) {
    *update.add_truncations() = record.truncation();
  }
  for (const auto& record : image.parse_records<metadata::TombstoneRecord>(keys::kTombstone)) {
    update.mutable_deleted_inodes()->MergeFrom(record.inodes());
    update.mutable_inode_marks()->MergeFrom(record.marks());
  }
  for (const auto& limit : image.parse_records<wire::LossLimit>(keys::kLossLimit)) {
    *update.add_loss_limits() = limit;
  }
  for (const auto& seal : image.parse_records<wire::Seal>(keys::kSeal)) *update.add_seals() = seal;
  update.set_thaw_revision(image.head.thaw_revision());
  update.set_scrub_generation(image.head.scrub_generation());
  *update.mutable_revoked_certificates() = image.head.revoked_certificates();
  ClusterMap map;
  map.apply_update(update);
  return map;
}

void write_map_records(const ClusterMap& map, MetadataImage& image) {
  for (const auto& [id, target] : map.targets) {
    const std::string key = keys::make_key(keys::kServer, id);
    auto record = image.get_record<metadata::TargetRecord>(key);
    if (record.target().incarnation() != target.incarnation()) record.clear_process_nonce();
    *record.mutable_target() = target;
    image.put_record(key, record);
  }
  for (const auto& [id, group] : map.groups) {
    image.put_record(keys::make_key(keys::kGroup, id), group);
  }
  for (const auto& [id, set] : map.stripe_sets) {
    image.put_record(keys::make_key(keys::kStripeSet, id), set);
  }
  for (const auto& [inode, limit] : map.loss_limits) {
    image.put_record(keys::make_key(keys::kLossLimit, inode), limit);
  }
  image.erase_records(keys::kSeal);
  for (const auto& [inode, seal] : map.seals)
    image.put_record(keys::make_key(keys::kSeal, inode), seal);
  image.head.set_thaw_revision(map.thaw_revision);
  image.head.set_scrub_generation(std::max(image.head.scrub_generation(), map.scrub_generation));
  for (const uint64_t serial : map.revoked_certificates) {
    if (std::ranges::count(image.head.revoked_certificates(), serial) == 0) {
      image.head.add_revoked_certificates(serial);
    }
  }
  image.erase_records(keys::kTruncation);
  for (const auto& [inode, truncation] : map.truncations) {
    metadata::TruncationRecord record;
    *record.mutable_truncation() = truncation;
    image.put_record(keys::make_key(keys::kTruncation, inode), record);
  }
  image.erase_records(keys::kTombstone);
  for (const RangeSet* set : {&map.deleted_inodes, &map.trashed_inodes, &map.protected_inodes}) {
    InodeId next_block = 0;
    while (const auto inodes = set->find_first({next_block, UINT64_MAX})) {
      const InodeId first = inodes->begin - inodes->begin % kInodesPerTombstoneRecord;
      image.put_record(keys::make_key(keys::kTombstone, first), make_tombstone_record(map, first));
      next_block = first + kInodesPerTombstoneRecord;
    }
  }
}

}  // namespace seamfs
