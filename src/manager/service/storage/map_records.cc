#include "manager/service/storage/map_records.h"

#include "manager/service/files/inode_table.h"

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
  for (const auto& limit : image.parse_records<wire::LossLimit>(keys::kLossLimit)) {
    *update.add_loss_limits() = limit;
  }
  for (const auto& seal : image.parse_records<wire::Seal>(keys::kSeal)) *update.add_seals() = seal;
  update.set_thaw_revision(image.head.thaw_revision());
  update.set_scrub_generation(image.head.scrub_generation());
  *update.mutable_revoked_certificates() = image.head.revoked_certificates();
  ClusterMap map;
  map.apply_update(update);
  for (const auto& record : image.parse_records<metadata::TombstoneRecord>(keys::kTombstone)) {
    apply_tombstone_record(record, map.files);
  }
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
  for (const wire::LossLimit& limit : map.files.list_loss_limits()) {
    image.put_record(keys::make_key(keys::kLossLimit, limit.inode()), limit);
  }
  image.erase_records(keys::kSeal);
  for (const wire::Seal& seal : map.files.list_seals()) {
    image.put_record(keys::make_key(keys::kSeal, seal.inode()), seal);
  }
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
  for (const uint64_t page_index : map.files.list_page_indexes()) {
    const metadata::TombstoneRecord record = make_tombstone_record(map.files, page_index);
    if (record.ByteSizeLong() == 0) continue;
    image.put_record(keys::make_key(keys::kTombstone, page_index * kInodesPerPage), record);
  }
}

}  // namespace seamfs
