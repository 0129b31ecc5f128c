#include "manager/service/files/reservation_table.h"

#include <sys/stat.h>

#include <algorithm>

#include "manager/service/files/audit_log.h"
#include "manager/service/files/file_measurement.h"
#include "manager/service/storage/keys.h"
#include "shared/common/arithmetic.h"
#include "shared/common/escape.h"
#include "shared/common/format_count.h"
#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

using metadata::ReservationRecord;

constexpr size_t kMaxReservationCount = 20'000;
constexpr size_t kFilesPerPage = 250;
constexpr Duration kMeasurementInterval = std::chrono::milliseconds(500);
constexpr Duration kPublicationInterval = std::chrono::seconds(1);
// A record is rewritten this many times while its file fills.
constexpr uint64_t kSavedProgressSteps = 16;

uint64_t get_unwritten_bytes(const ReservationRecord& record) {
  return subtract_saturating(record.final_stored_bytes(), record.stored_bytes());
}

// Listing the extents of a range would take unbounded time. So this assumes that as many of the
// file's stored and reserved bytes as possible are outside the range, and may reserve too much.
ReservationRecord add_range(ReservationRecord record,
                            const wire::NamespaceRequest::Reserve& request) {
  const ByteRange range = decode_range(request.range());
  const ByteRange old_bounds = record.has_bounds() ? decode_range(record.bounds()) : range;
  const ByteRange bounds{std::min(range.begin, old_bounds.begin),
                         std::max(range.end, old_bounds.end)};
  const uint64_t stored_bytes = std::min(request.stored_bytes(), request.file_size());
  const uint64_t max_new_bytes =
      std::min(range.size(), request.file_size() - stored_bytes +
                                 subtract_saturating(range.end, request.file_size()));
  encode_range(bounds, record.mutable_bounds());
  record.set_final_stored_bytes(
      std::min({std::max(record.final_stored_bytes(), stored_bytes) + max_new_bytes,
                stored_bytes + bounds.size(), std::max(request.file_size(), bounds.end)}));
  record.set_stored_bytes(stored_bytes);
  if (request.survives_truncation()) record.set_survives_truncation(true);
  return record;
}

// True if `published_bytes` misstates the space for other files by more than an eighth.
bool is_outdated(uint64_t published_bytes, uint64_t reserved_bytes, const TargetSpace& space) {
  const auto [low, high] = std::minmax(published_bytes, reserved_bytes);
  const uint64_t unreserved_bytes =
      subtract_saturating(space.get_bytes_above(TargetSpace::Limit::kWeight), reserved_bytes);
  return high - low > unreserved_bytes / 8;
}

void set_reserved_space(TargetId target, uint64_t byte_count, wire::ReservedSpace& space) {
  space.set_target(target);
  space.set_byte_count(byte_count);
}

}  // namespace

void ReservationTable::load_reservation(const ReservationRecord& record) {
  reservations_[record.inode()] = record;
  state_.map.reserved_inodes.insert(record.inode());
  state_.map.unwritten_bytes[record.inode()] = get_unwritten_bytes(record);
}

void ReservationTable::load_reserved_space(const metadata::ReservedSpaceRecord& record) {
  for (const wire::ReservedSpace& space : record.targets()) {
    state_.map.reserved_bytes[space.target()] = space.byte_count();
  }
}

Result<wire::NamespaceReply> ReservationTable::reserve_space(const wire::NamespaceRequest& call) {
  const wire::NamespaceRequest::Reserve& request = call.reserve();
  const ByteRange range = decode_range(request.range());
  if (range.empty() || std::max(range.end, request.file_size()) > kMaxFileBytes) {
    return make_error(EINVAL, "cannot reserve the range [{}, {}) at file_size={}", range.begin,
                      range.end, request.file_size());
  }
  auto file = inodes_.find_inode(call.inode());
  SEAMFS_RETURN_IF_ERROR(file);
  if (!S_ISREG(file->inode().mode())) {
    return make_error(EINVAL, "inode={} is not a regular file", call.inode());
  }
  SEAMFS_RETURN_IF_ERROR(check_unsealed(*file));
  const auto path = inodes_.find_path(*file);
  SEAMFS_RETURN_IF_ERROR(path);
  // As after a miss, the call is repeated with each batch. The heartbeats arrive within a few.
  if (!has_all_reports(state_.map, servers_.make_space_table())) {
    return std::unexpected(Error{kCacheMiss});
  }

  const bool is_new = !reservations_.contains(call.inode());
  const ReservationRecord old_record =
      is_new ? ReservationRecord() : reservations_.at(call.inode());
  ReservationRecord record = add_range(old_record, request);
  record.set_inode(call.inode());
  const uint64_t added_bytes =
      subtract_saturating(record.final_stored_bytes(),
                          std::max(old_record.final_stored_bytes(), record.stored_bytes()));
  if (is_new && added_bytes == 0) return wire::NamespaceReply();
  ProjectTable& projects = inodes_.get_projects();
  const uint64_t uncharged_bytes =
      subtract_saturating(record.final_stored_bytes(), file->charged_bytes());
  SEAMFS_RETURN_IF_ERROR(projects.check_quota(file->project_id(), {uncharged_bytes, 0}));
  SEAMFS_RETURN_IF_ERROR(check_free_space(call.actor(), added_bytes, *path));
  if (is_new && reservations_.size() >= kMaxReservationCount) {
    return make_error(ENOSPC, "{} files have a reservation, which is the limit",
                      kMaxReservationCount);
  }
  if (file->project_id() != 0 && uncharged_bytes > 0) {
    projects.charge_inode(*file, file->project_id(), record.final_stored_bytes());
    inodes_.save_inode(*file);
  }
  is_publication_urgent_ |= added_bytes > 0;
  save_reservation(record);
  if (is_new) {
    wire::MapUpdate change;
    change.add_reserved_files()->set_inode(call.inode());
    state_.change_map(std::move(change));
    append_audit_event(state_, {"reserve", &call.actor(), call.inode(), *path,
                                fmt::format("bytes={}", added_bytes)});
  }
  return wire::NamespaceReply();
}

Status ReservationTable::check_free_space(const wire::Actor& actor, uint64_t added_bytes,
                                          const std::string& path) const {
  const uint64_t free_bytes = compute_unreserved_capacity().free_bytes;
  if (added_bytes > free_bytes) {
    return make_error(ENOSPC, "cannot reserve {} more bytes for {}: {} are free and not reserved",
                      added_bytes, quote_bytes(path), free_bytes);
  }
  if (actor.uid() == 0 || added_bytes == 0) return {};
  const uint64_t root_bytes = compute_own_capacity(servers_.make_space_table()) / 100 *
                              state_.context.options.root_reserve_percent;
  if (added_bytes + root_bytes <= free_bytes) return {};
  return make_error(ENOSPC,
                    "cannot reserve {} more bytes for {}: {} are free and not reserved, of which "
                    "only root may reserve the last {} (root_reserve_percent)",
                    added_bytes, quote_bytes(path), free_bytes, root_bytes);
}

Result<wire::NamespaceReply> ReservationTable::unreserve_space(const wire::NamespaceRequest& call) {
  const auto file = inodes_.find_inode(call.inode());
  SEAMFS_RETURN_IF_ERROR(file);
  if (!reservations_.contains(call.inode())) return wire::NamespaceReply();
  const auto path = inodes_.find_path(*file);
  SEAMFS_RETURN_IF_ERROR(path);
  if (file->inode().is_protected() && !call.actor().is_admin()) {
    return make_error(EACCES, "{} is protected, so this needs the admin certificate (admin.toml)",
                      quote_bytes(*path));
  }
  release_reservation(call.inode());
  append_audit_event(state_, {"unreserve", &call.actor(), call.inode(), *path});
  return wire::NamespaceReply();
}

Result<wire::NamespaceReply> ReservationTable::list_reservations(
    const wire::NamespaceRequest& call) {
  wire::NamespaceReply reply;
  Status status;  // The loop continues after a cache miss, so that one read fetches all records.
  auto entry = reservations_.lower_bound(call.inode());
  for (size_t count = std::min<size_t>(call.list_reservations().max_count(), kFilesPerPage);
       count > 0 && entry != reservations_.end(); --count, ++entry) {
    const auto file = inodes_.find_inode(entry->first);
    const auto path = file ? inodes_.find_path(*file) : std::unexpected(file.error());
    if (!path && path.error().code == kCacheMiss) status = std::unexpected(path.error());
    wire::NamespaceReply::Reservation& listed = *reply.add_reservations();
    listed.set_inode(entry->first);
    listed.set_path(path.value_or(fmt::format("<inode {}>", entry->first)));
    listed.set_unwritten_bytes(get_unwritten_bytes(entry->second));
  }
  SEAMFS_RETURN_IF_ERROR(status);
  return reply;
}

void ReservationTable::save_reservation(const ReservationRecord& record) {
  state_.put_record(keys::make_key(keys::kReservation, record.inode()), record);
  reservations_[record.inode()] = record;
  measured_inodes_.erase(record.inode());
}

void ReservationTable::release_reservation(InodeId inode) {
  if (reservations_.erase(inode) == 0) return;
  measured_inodes_.erase(inode);
  state_.delete_record(keys::make_key(keys::kReservation, inode));
  wire::MapUpdate change;
  wire::ReservedFile& file = *change.add_reserved_files();
  file.set_inode(inode);
  file.set_is_released(true);
  state_.change_map(std::move(change));
  next_publication_time_ = {};
}

void ReservationTable::handle_truncation(InodeId inode, uint64_t size) {
  const auto entry = reservations_.find(inode);
  if (entry == reservations_.end()) return;
  ReservationRecord record = entry->second;
  record.set_stored_bytes(std::min(record.stored_bytes(), size));
  if (!record.survives_truncation()) {
    if (size <= record.bounds().begin()) return release_reservation(inode);
    record.mutable_bounds()->set_end(std::min(record.bounds().end(), size));
    record.set_final_stored_bytes(std::min(record.final_stored_bytes(), size));
  }
  save_reservation(record);
  is_publication_urgent_ = true;
}

void ReservationTable::handle_deletion(InodeId inode, SessionId deleter) {
  if (reservations_.contains(inode) && !open_files_.may_have_handle(inode, deleter)) {
    release_reservation(inode);
  }
}

void ReservationTable::release_if_unwritable(InodeId inode) {
  const auto file = inodes_.find_inode(inode);
  if (file ? file->inode().seal_revision() != 0 : file.error().code == ESTALE) {
    release_reservation(inode);
  } else if (file && file->inode().link_count() == 0) {
    handle_deletion(inode);
  }
}

void ReservationTable::advance_measurement() {
  if (reservations_.empty() || is_measuring_ || state_.get_active_time() < next_measurement_time_) {
    return;
  }
  std::vector<InodeId> page;
  auto entry = reservations_.lower_bound(next_measured_inode_);
  for (; entry != reservations_.end() && page.size() < kFilesPerPage; ++entry) {
    page.push_back(entry->first);
  }
  const bool is_last_page = entry == reservations_.end();
  next_measured_inode_ = is_last_page ? 0 : entry->first;
  if (is_last_page) next_measurement_time_ = state_.get_active_time() + kMeasurementInterval;
  measured_inodes_ = {page.begin(), page.end()};
  for (const InodeId inode : page) release_if_unwritable(inode);
  if (measured_inodes_.empty()) return;
  is_measuring_ = true;
  measure_files(state_.map, disks_, page, [this](const auto& files) {
    is_measuring_ = false;
    if (!files || !state_.head.is_serving()) return;
    for (const wire::StoredFile& file : *files) record_progress(file);
  });
}

void ReservationTable::record_progress(const wire::StoredFile& file) {
  if (!measured_inodes_.contains(file.inode()) || file.has_inexact_stored_bytes()) return;
  ReservationRecord& record = reservations_.at(file.inode());
  // The writers of a complete file may still overwrite its header.
  if (file.stored_bytes() > record.final_stored_bytes() ||
      (file.stored_bytes() == record.final_stored_bytes() &&
       !open_files_.may_be_open(file.inode()))) {
    return release_reservation(file.inode());
  }
  const uint64_t step_bytes = record.final_stored_bytes() / kSavedProgressSteps + 1;
  const bool is_new_step = file.stored_bytes() / step_bytes != record.stored_bytes() / step_bytes;
  record.set_stored_bytes(file.stored_bytes());
  if (is_new_step) save_reservation(record);
}

void ReservationTable::publish_reserved_space() {
  const auto& published = state_.map.reserved_bytes;
  if ((reservations_.empty() && published.empty()) ||
      (state_.get_active_time() < next_publication_time_ && !is_publication_urgent_)) {
    return;
  }
  const SpaceTable space = servers_.make_space_table();
  if (!has_all_reports(state_.map, space)) return;
  next_publication_time_ = state_.get_active_time() + kPublicationInterval;
  const bool is_urgent = std::exchange(is_publication_urgent_, false);

  auto reserved = distribute_file_bytes(state_.map, space, count_unwritten_bytes());
  // A target that is down keeps its share for its return, while there is a reservation.
  for (const auto& [target, byte_count] : published) {
    reserved.try_emplace(target, reservations_.empty() ? 0 : byte_count);
  }
  wire::MapUpdate change;
  bool is_change_due = false;
  for (const auto& [target, byte_count] : reserved) {
    const uint64_t published_bytes = published.contains(target) ? published.at(target) : 0;
    if (byte_count == published_bytes) continue;
    set_reserved_space(target, byte_count, *change.add_reserved_space());
    is_change_due |= byte_count == 0 || (is_urgent && byte_count > published_bytes) ||
                     is_outdated(published_bytes, byte_count, space.at(target));
  }
  // The sum may be right although one file's part of it belongs to another.
  uint64_t misstated_bytes = 0;
  for (const auto& [inode, record] : reservations_) {
    const uint64_t byte_count = get_unwritten_bytes(record);
    const auto [low, high] = std::minmax(byte_count, state_.map.unwritten_bytes.at(inode));
    if (low == high) continue;
    misstated_bytes += high - low;
    is_change_due |= is_urgent && byte_count == high;
    wire::ReservedFile& file = *change.add_reserved_files();
    file.set_inode(inode);
    file.set_unwritten_bytes(byte_count);
  }
  if (!is_change_due && misstated_bytes <= compute_unreserved_capacity().free_bytes / 8) return;
  state_.change_map(std::move(change));
  metadata::ReservedSpaceRecord record;
  for (const auto& [target, byte_count] : published) {
    set_reserved_space(target, byte_count, *record.add_targets());
  }
  state_.write_value(keys::kReservedSpace, record.SerializeAsString());
}

uint64_t ReservationTable::get_final_stored_bytes(InodeId inode) const {
  const auto entry = reservations_.find(inode);
  return entry != reservations_.end() ? entry->second.final_stored_bytes() : 0;
}

uint64_t ReservationTable::compute_own_capacity(SpaceTable space) const {
  for (auto& [id, target] : space) {
    target.capacity_bytes = target.stored_bytes + target.available_bytes;
  }
  return compute_file_capacity(state_.map, space).total_bytes;
}

uint64_t ReservationTable::count_unwritten_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [inode, record] : reservations_) byte_count += get_unwritten_bytes(record);
  return byte_count;
}

FileCapacity ReservationTable::compute_capacity_with_trash(const SpaceTable& space) const {
  FileCapacity capacity = compute_file_capacity(state_.map, space);
  capacity.free_bytes =
      std::min(capacity.free_bytes + state_.head.trash_bytes(), capacity.total_bytes);
  return capacity;
}

FileCapacity ReservationTable::compute_unreserved_capacity() const {
  FileCapacity capacity = compute_capacity_with_trash(servers_.make_space_table());
  capacity.free_bytes = subtract_saturating(capacity.free_bytes, count_unwritten_bytes());
  return capacity;
}

void ReservationTable::fill_status(wire::ClusterStatus& status) const {
  if (reservations_.empty()) return;
  const uint64_t unwritten_bytes = count_unwritten_bytes();
  status.add_notes(fmt::format(
      "{:.2f} GB are reserved for {}, and {:.2f} GB are free for others: `seamfs "
      "reservations` lists them",
      static_cast<double>(unwritten_bytes) / 1e9, format_count(reservations_.size(), "file"),
      static_cast<double>(compute_unreserved_capacity().free_bytes) / 1e9));
  const SpaceTable space = servers_.make_space_table();
  const FileCapacity capacity = compute_capacity_with_trash(space);
  // The margins of the disks cover a smaller shortage, as from a late measurement.
  const uint64_t missing_bytes = subtract_saturating(unwritten_bytes, capacity.free_bytes);
  if (missing_bytes <= capacity.total_bytes / 100 || !has_all_reports(state_.map, space)) return;
  status.add_warnings(fmt::format(
      "the reservations exceed the free space: add a server, or delete {:.2f} GB of files",
      static_cast<double>(missing_bytes) / 1e9));
}

}  // namespace seamfs
