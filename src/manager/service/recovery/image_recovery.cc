#include "manager/service/recovery/image_recovery.h"

#include <spdlog/spdlog.h>
#include "manager/service/recovery/map_recovery.h"
#include "manager/service/recovery/stripe_set_recovery.h"
#include "manager/service/storage/map_records.h"
#include "manager/service/storage/revision_check.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

// The lost history may have used identifiers that no disk knows. Each skip is from one to two
// times its constant, at random, because that history may contain a recovery too.
constexpr uint64_t kSkippedInodes = uint64_t{1} << 24;
constexpr uint64_t kSkippedSessions = uint64_t{1} << 22;
constexpr int kMaxReportedTargets = 16;

uint64_t draw_skip(Runtime& runtime, uint64_t count) {
  return count + runtime.generate_random() % count;
}

void skip_identifiers(const DiskInventory& inventory, Runtime& runtime, metadata::Head& head) {
  InodeId last_inode = head.last_inode();
  SessionId last_session = head.last_session();
  if (!inventory.files.empty()) last_inode = std::max(last_inode, inventory.files.rbegin()->first);
  for (const auto& [id, entry] : inventory.disks) {
    last_inode = std::max(last_inode, entry.description.state().last_inode());
    last_session = std::max(last_session, entry.description.state().last_session());
  }
  head.set_last_inode(last_inode + draw_skip(runtime, kSkippedInodes));
  head.set_last_session(last_session + draw_skip(runtime, kSkippedSessions));
  head.set_last_truncation(head.revision());
}

// An old store may have served after the image was taken. A disk that has followed it has seen none
// of the revisions that it skipped.
void add_later_skipped_revisions(const DiskInventory& inventory, const metadata::Head& store_head,
                                 metadata::Head& head) {
  const ByteRange later_revisions{head.revision() + 1, inventory.get_seen_revision()};
  std::set<ByteRange> ranges;
  const auto add_ranges = [&](const auto& source) {
    if (source.revision_key() != head.revision_key()) return;
    for (const wire::Range& range : source.skipped_revisions()) {
      ranges.insert(decode_range(range).intersect(later_revisions));
    }
  };
  add_ranges(store_head);
  for (const auto& [id, entry] : inventory.disks) add_ranges(entry.description.state());
  for (const ByteRange range : ranges) {
    if (!range.empty()) encode_range(range, head.add_skipped_revisions());
  }
}

// Returns the highest revision that a disk has seen and that a later history has skipped, or 0.
Revision find_diverged_revision(const DiskInventory& inventory, const metadata::Head& head) {
  std::set<ByteRange> skipped_ranges;
  const auto add_ranges = [&](const auto& source) {
    if (source.revision_key() != head.revision_key()) return;
    for (const auto& range : source.skipped_revisions()) skipped_ranges.insert(decode_range(range));
  };
  add_ranges(head);
  for (const auto& [id, entry] : inventory.disks) add_ranges(entry.description.state());
  Revision revision = 0;
  for (const auto& [id, entry] : inventory.disks) {
    const Revision seen = entry.description.seen_revision();
    for (const ByteRange range : skipped_ranges) {
      if (range.contains({seen, seen + 1})) revision = std::max(revision, seen);
    }
  }
  return revision;
}

// Every revision that a present disk has seen becomes valid. A missing disk that has seen a later
// one ends the service when it returns (M3), so that a second recovery adds what it knows.
void skip_revisions(const DiskInventory& inventory, Runtime& runtime,
                    const metadata::Head& store_head, metadata::Head& head) {
  add_later_skipped_revisions(inventory, store_head, head);
  auto& skipped = *head.mutable_skipped_revisions();
  for (const auto& [id, entry] : inventory.disks) {
    const Revision seen = entry.description.seen_revision();
    for (wire::Range& range : skipped) {
      if (decode_range(range).contains({seen, seen + 1})) range.set_begin(seen + 1);
    }
  }
  const Revision last_valid = std::max(head.revision(), inventory.get_seen_revision());
  const Revision revision =
      std::max(last_valid, store_head.revision()) + draw_skip(runtime, kRecoverySkippedRevisions);
  encode_range({last_valid + 1, revision}, skipped.Add());
  encode_range({head.revision() + 1, revision}, head.add_replaced_revisions());
  head.set_revision(revision);
}

// An unlisted disk of an earlier recovery stays in the report until a recovery has listed its
// files.
void report_missing_disks(const DiskInventory& inventory, const ClusterMap& map,
                          const metadata::Head& head, wire::RecoveryReport& report) {
  const auto& earlier_disks = head.last_recovery().unlisted_disk_ids();
  std::set<DiskId> unlisted_disks(earlier_disks.begin(), earlier_disks.end());
  for (const auto& [id, entry] : inventory.disks) unlisted_disks.erase(entry.disk.target.disk_id());
  const auto disks = inventory.list_missing_disks(map);
  const bool adds_unlisted_disks = !report.is_exact() && may_hide_changes(disks);
  for (const auto& [target, disk_id] : disks) {
    if (report.missing_targets_size() < kMaxReportedTargets) report.add_missing_targets(target);
    if (adds_unlisted_disks && disk_id != 0) unlisted_disks.insert(disk_id);
  }
  report.mutable_unlisted_disk_ids()->Assign(unlisted_disks.begin(), unlisted_disks.end());
}

// A silent client may have returned and opened other files in the lost history.
void forget_open_files(MetadataImage& image) {
  for (auto& record : image.parse_records<metadata::SessionRecord>(keys::kSession)) {
    record.clear_open_files();
    image.put_record(keys::make_key(keys::kSession, record.session().id()), record);
  }
}

// The history names the writers of records by their sessions.
void end_sessions(MetadataImage& image) {
  for (auto& record : image.parse_records<metadata::SessionRecord>(keys::kSession)) {
    record.mutable_session()->set_state(wire::Session::ENDED);
    record.mutable_session()->clear_suspensions();
    record.clear_open_files();
    image.put_record(keys::make_key(keys::kSessionHistory, record.session().id()), record);
  }
  image.erase_records(keys::kSession);
}

// Returns the certificates whose authorization has changed in a history that the image lacks.
std::set<std::string> list_changed_authorizations(const DiskInventory& inventory,
                                                  const metadata::Head& head) {
  std::set<std::string> names;
  for (const auto& [id, entry] : inventory.disks) {
    const wire::SavedState& state = entry.description.state();
    for (const wire::Authorization& authorization : state.map().authorizations()) {
      if (!authorization.is_removed() &&
          (state.revision_key() != head.revision_key() ||
           !RevisionCheck::has_revision(head, authorization.revision()))) {
        names.insert(authorization.certificate_name());
      }
    }
  }
  return names;
}

// The image's directories may hold other files than a later authorization was meant for, so that
// gives no access until an operator repeats it. All keys change, because files have moved (M16).
void recover_authorizations(const std::set<std::string>& changed_names, Runtime& runtime,
                            MetadataImage& image) {
  for (const std::string& name : changed_names) {
    spdlog::warn("certificate {} has no access until `seamfs authorize` is repeated for it", name);
    wire::Authorization record;
    record.set_certificate_name(name);
    image.put_record(keys::make_authorization_key(name), record);
  }
  for (auto& record : image.parse_records<wire::Authorization>(keys::kAuthorization)) {
    record.set_revision(image.head.revision());
    record.set_key(runtime.generate_random());
    image.put_record(keys::make_authorization_key(record.certificate_name()), record);
  }
}

void keep_running_processes(const DiskInventory& inventory, MetadataImage& image) {
  std::map<ServerId, uint64_t> nonces;
  for (const auto& [id, entry] : inventory.disks) {
    if (entry.description.is_state_live()) nonces[get_server_id(id)] = entry.disk.process_nonce;
  }
  for (auto& record : image.parse_records<metadata::TargetRecord>(keys::kServer)) {
    const auto nonce = nonces.find(get_server_id(record.target().id()));
    if (nonce == nonces.end()) continue;
    record.set_process_nonce(nonce->second);
    image.put_record(keys::make_key(keys::kServer, record.target().id()), record);
  }
}

// Returns the disks that were up in the newest map and are not present.
std::map<TargetId, DiskId> list_missing_witnesses(const DiskInventory& inventory,
                                                  const MetadataImage& image) {
  const ClusterMap map = inventory.find_newest_map(image);
  auto missing_disks = inventory.list_missing_targets(map);
  std::erase_if(missing_disks,
                [&map](const auto& entry) { return !map.targets.at(entry.first).is_up(); });
  return missing_disks;
}

// Two servers have seen each acknowledged revision, and one disk has stored it (M7). If that disk
// is missing, the only other record may have been in the memory of a process that has restarted.
bool may_lack_witness(const DiskInventory& inventory, const MetadataImage& image) {
  const auto missing_disks = list_missing_witnesses(inventory, image);
  bool has_restarted_server = false;
  for (const auto& [id, target] : inventory.find_newest_map(image).targets) {
    const auto entry = inventory.disks.find(id);
    has_restarted_server |= entry != inventory.disks.end() &&
                            matches_disk(target.disk_id(), entry->second.disk.target.disk_id()) &&
                            !entry->second.description.is_state_live();
  }
  return (may_hide_changes(missing_disks) || (has_restarted_server && !missing_disks.empty())) &&
         SEAMFS_RULE("M7.witness");
}

// True if `image` has every revision that a present disk has seen.
bool has_seen_revisions(const DiskInventory& inventory, const MetadataImage& image) {
  return std::ranges::all_of(inventory.disks, [&image](const auto& entry) {
    const wire::DiskDescription& description = entry.second.description;
    return RevisionCheck::has_revision(image.head, description.seen_revision()) &&
           std::ranges::count(image.head.last_recovery().unlisted_disk_ids(),
                              entry.second.disk.target.disk_id()) == 0 &&
           (!description.is_state_live() ||
            description.state().revision_key() == image.head.revision_key());
  });
}

}  // namespace

bool is_image_exact(const DiskInventory& inventory, const MetadataImage& image) {
  return !may_lack_witness(inventory, image) && has_seen_revisions(inventory, image);
}

bool has_every_restore(const DiskInventory& inventory, const MetadataImage& image) {
  return has_seen_revisions(inventory, image) &&
         !may_hide_changes(list_missing_witnesses(inventory, image));
}

ClusterMap recover_image(const DiskInventory& inventory, const wire::RecoverRequest& request,
                         Runtime& runtime, const metadata::Head& store_head, MetadataImage& image) {
  ClusterMap map = inventory.find_newest_map(image);
  wire::RecoveryReport report;
  report.set_nonce(request.nonce());
  report.set_is_exact(is_image_exact(inventory, image));
  report_missing_disks(inventory, map, image.head, report);
  for (const TargetId target : std::views::take(inventory.damaged_states, kMaxReportedTargets)) {
    report.add_damaged_state_targets(target);
  }
  const Revision diverged_revision = find_diverged_revision(inventory, image.head);
  const auto changed_authorizations = list_changed_authorizations(inventory, image.head);
  skip_revisions(inventory, runtime, store_head, image.head);
  skip_identifiers(inventory, runtime, image.head);
  report.set_revision(image.head.revision());

  if (report.is_exact()) {
    SEAMFS_COVER("recovery.exact");
    forget_open_files(image);
  } else {
    SEAMFS_COVER("recovery.inexact");
    recover_map(inventory, image, image.head.revision(), diverged_revision, map);
    recover_stripe_sets(inventory, image.head, map);
    // NamespaceRecovery links every trashed file, and needs the marks of the previous recoveries.
    FileStateTable previous_files = map.files;
    map.files.mark_trashed_as_recovered();
    write_map_records(map, image);
    map.files = std::move(previous_files);
    keep_running_processes(inventory, image);
    if (SEAMFS_RULE("M16.recovery")) recover_authorizations(changed_authorizations, runtime, image);
    end_sessions(image);
    image.erase_records(keys::kResult);
  }
  *image.head.mutable_last_recovery() = std::move(report);
  image.head.set_has_unlisted_lease_holders(true);
  return map;
}

}  // namespace seamfs
