#include "server/replication/finding_list.h"

#include <algorithm>

#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs::replication {
namespace {

constexpr size_t kMaxRangeCount = 8;          // Of one file.
constexpr size_t kMaxInodeRangeCount = 2048;  // Of the unlisted files of one kind.

void fill_smallest_gaps(RangeSet& ranges, size_t max_range_count = kMaxRangeCount) {
  while (ranges.get_range_count() > max_range_count) {
    ranges.insert(std::ranges::min(ranges.list_gaps(ranges.get_bounds()), {}, &ByteRange::size));
  }
}

}  // namespace

void FindingList::add_range(Kind kind, InodeId inode, ByteRange range) {
  FileRanges& files = files_by_kind_.at(kind);
  if (range.empty()) return;
  if (files.size() >= kMaxFindingFileCount && !files.contains(inode)) {
    return add_unlisted_files(kind, {inode, inode + 1});
  }
  files[inode].insert(range);
  fill_smallest_gaps(files[inode]);
}

void FindingList::add_missing_bytes(InodeId inode, ByteRange range,
                                    const std::set<DiskId>& source_disks) {
  add_range(wire::Finding::MISSING_BYTES, inode, range);
  add_source_disks(inode, source_disks);
}

void FindingList::add_source_disks(InodeId inode, const std::set<DiskId>& disks) {
  if (disks.empty()) return;
  if (!files_by_kind_[wire::Finding::MISSING_BYTES].contains(inode)) inode = 0;
  source_disks_[inode].insert(disks.begin(), disks.end());
  erase_unused_sources(inode);
}

void FindingList::erase_unused_sources(InodeId inode) {
  if (inode == 0 ? unlisted_inodes_by_kind_[wire::Finding::MISSING_BYTES].empty()
                 : !files_by_kind_[wire::Finding::MISSING_BYTES].contains(inode)) {
    source_disks_.erase(inode);
  }
}

void FindingList::fill_unknown_sources(const std::set<DiskId>& disks) {
  for (const auto& [inode, ranges] : files_by_kind_[wire::Finding::MISSING_BYTES]) {
    if (!source_disks_.contains(inode)) add_source_disks(inode, disks);
  }
  if (!source_disks_.contains(0)) add_source_disks(0, disks);
}

void FindingList::add_unlisted_files(Kind kind, ByteRange inodes) {
  if (inodes.empty() || !SEAMFS_RULE("D5.unlisted")) return;
  unlisted_inodes_by_kind_.at(kind).insert(inodes);
  fill_smallest_gaps(unlisted_inodes_by_kind_.at(kind), kMaxInodeRangeCount);
}

void FindingList::add_findings(const WireFindings& findings) {
  size_t format3_count = 0;
  for (const wire::Finding& finding : findings) {
    const Kind kind =
        wire::Finding::Kind_IsValid(finding.kind()) ? finding.kind() : wire::Finding::MISSING_BYTES;
    const ByteRange range = finding.has_range() ? decode_range(finding.range()) : kWholeFile;
    if (!finding.has_range()) ++format3_count;
    if (finding.inode() == 0) {
      add_unlisted_files(kind, range);
    } else {
      add_range(kind, finding.inode(), range.intersect(kWholeFile));
    }
    add_source_disks(finding.inode(),
                     {finding.source_disks().begin(), finding.source_disks().end()});
  }
  // Format 3 did not store which files its full list omitted.
  if (format3_count >= kMaxFindingFileCount) {
    add_unlisted_files(wire::Finding::OTHER_DIFFERENCE, kWholeFile);
  }
}

void FindingList::erase_unlisted_files(ByteRange inodes, uint64_t unchecked_offset) {
  if (inodes.empty()) return;
  for (size_t kind = 0; kind < unlisted_inodes_by_kind_.size(); ++kind) {
    RangeSet& unlisted_inodes = unlisted_inodes_by_kind_[kind];
    const bool has_last_inode = unlisted_inodes.overlaps({inodes.end - 1, inodes.end});
    unlisted_inodes.erase(inodes);
    fill_smallest_gaps(unlisted_inodes, kMaxInodeRangeCount);
    if (has_last_inode && unchecked_offset < kMaxFileBytes) {
      add_range(static_cast<Kind>(kind), inodes.end - 1, {unchecked_offset, kMaxFileBytes});
      if (kind == wire::Finding::MISSING_BYTES) inherit_unlisted_sources(inodes.end - 1);
    }
  }
  erase_unused_sources(0);
}

void FindingList::inherit_unlisted_sources(InodeId inode) {
  const auto sources = source_disks_.find(0);
  if (sources != source_disks_.end()) add_source_disks(inode, std::set(sources->second));
}

void FindingList::list_unlisted_files(const ClusterMap& map) {
  RangeSet& inodes = unlisted_inodes_by_kind_[wire::Finding::MISSING_BYTES];
  const FileRanges& files = files_by_kind_[wire::Finding::MISSING_BYTES];
  while (!inodes.empty() && files.size() < kMaxFindingFileCount) {
    const InodeId inode = inodes.get_bounds().begin;
    inodes.erase({inode, inode + 1});
    if (map.is_deleted(inode)) continue;
    add_range(wire::Finding::MISSING_BYTES, inode, kWholeFile);
    inherit_unlisted_sources(inode);
  }
  erase_unused_sources(0);
}

void FindingList::erase_range(InodeId inode, ByteRange range) {
  for (size_t kind = 0; kind < files_by_kind_.size(); ++kind) {
    erase_range(static_cast<Kind>(kind), inode, range);
  }
}

void FindingList::erase_range(Kind kind, InodeId inode, ByteRange range) {
  FileRanges& files = files_by_kind_.at(kind);
  const auto file = files.find(inode);
  if (file == files.end()) return;
  file->second.erase(range);
  fill_smallest_gaps(file->second);
  if (file->second.empty()) files.erase(file);
  erase_unused_sources(inode);
}

WireFindings FindingList::encode() const {
  WireFindings findings;
  for (size_t kind = 0; kind < files_by_kind_.size(); ++kind) {
    const auto encode_ranges = [&](InodeId inode, const RangeSet& ranges) {
      auto sources =
          kind == wire::Finding::MISSING_BYTES ? source_disks_.find(inode) : source_disks_.end();
      for (const ByteRange range : ranges.list_ranges()) {
        wire::Finding& finding = *findings.Add();
        finding.set_inode(inode);
        finding.set_kind(static_cast<Kind>(kind));
        encode_range(range, finding.mutable_range());
        if (sources == source_disks_.end()) continue;
        finding.mutable_source_disks()->Assign(sources->second.begin(), sources->second.end());
        sources = source_disks_.end();
      }
    };
    for (const auto& [inode, ranges] : files_by_kind_[kind]) encode_ranges(inode, ranges);
    encode_ranges(0, unlisted_inodes_by_kind_[kind]);
  }
  return findings;
}

std::set<InodeId> FindingList::list_inodes() const {
  std::set<InodeId> inodes;
  for (const FileRanges& files : files_by_kind_) {
    for (const auto& [inode, ranges] : files) inodes.insert(inode);
  }
  return inodes;
}

bool FindingList::overlaps(Kind kind, InodeId inode, ByteRange range) const {
  const FileRanges& files = files_by_kind_[kind];
  const auto file = files.find(inode);
  return (file != files.end() && file->second.overlaps(range)) ||
         unlisted_inodes_by_kind_[kind].overlaps({inode, inode + 1});
}

bool FindingList::can_list_more_files() const {
  for (size_t kind = 0; kind < files_by_kind_.size(); ++kind) {
    if (!unlisted_inodes_by_kind_[kind].empty() &&
        files_by_kind_[kind].size() < kMaxFindingFileCount) {
      return true;
    }
  }
  return false;
}

bool FindingList::covers_file(InodeId inode) const {
  return has_differing_replicas(inode) ||
         overlaps(wire::Finding::MISSING_STRIPE, inode, kWholeFile);
}

bool FindingList::has_differing_replicas(InodeId inode) const {
  return has_missing_bytes(inode, kWholeFile) ||
         overlaps(wire::Finding::OTHER_DIFFERENCE, inode, kWholeFile);
}

bool FindingList::has_differing_file(const ClusterMap& map) const {
  const auto exists = [&map](const auto& file) { return !map.is_deleted(file.first); };
  return std::ranges::any_of(
      std::array{wire::Finding::MISSING_BYTES, wire::Finding::OTHER_DIFFERENCE}, [&](Kind kind) {
        return !unlisted_inodes_by_kind_[kind].empty() ||
               std::ranges::any_of(files_by_kind_[kind], exists);
      });
}

bool FindingList::has_source_outside(InodeId inode, const std::set<DiskId>& disks) const {
  const auto sources = source_disks_.find(inode);
  return sources != source_disks_.end() && !std::ranges::includes(disks, sources->second) &&
         SEAMFS_RULE("D4.source");
}

bool FindingList::has_missing_bytes(InodeId inode, ByteRange range) const {
  return overlaps(wire::Finding::MISSING_BYTES, inode, range);
}

RangeSet FindingList::list_found_missing_ranges(InodeId inode) const {
  const FileRanges& files = files_by_kind_[wire::Finding::MISSING_BYTES];
  const auto file = files.find(inode);
  RangeSet ranges;
  if (file == files.end()) return ranges;
  for (const ByteRange range : file->second.list_ranges()) {
    if (range.end < kMaxFileBytes) ranges.insert(range);
  }
  return ranges;
}

std::optional<std::pair<InodeId, uint64_t>> FindingList::find_first_missing_byte() const {
  const FileRanges& files = files_by_kind_[wire::Finding::MISSING_BYTES];
  if (files.empty()) return std::nullopt;
  const auto& [inode, ranges] = *files.begin();
  return std::pair(inode, ranges.get_bounds().begin);
}

}  // namespace seamfs::replication
