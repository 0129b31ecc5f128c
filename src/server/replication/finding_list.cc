#include "server/replication/finding_list.h"

#include "shared/protocol/conversions.h"

namespace seamfs::replication {
namespace {

constexpr size_t kMaxRangeCount = 8;  // Of one file.

void fill_smallest_gaps(RangeSet& ranges) {
  while (ranges.get_range_count() > kMaxRangeCount) {
    ranges.insert(std::ranges::min(ranges.list_gaps(ranges.get_bounds()), {}, &ByteRange::size));
  }
}

}  // namespace

void FindingList::add_range(Kind kind, InodeId inode, ByteRange range) {
  FileRanges& files = files_by_kind_.at(kind);
  if (range.empty() || (files.size() >= kMaxFindingFileCount && !files.contains(inode))) return;
  files[inode].insert(range);
  fill_smallest_gaps(files[inode]);
}

void FindingList::add_findings(const WireFindings& findings) {
  for (const wire::Finding& finding : findings) {
    add_range(
        wire::Finding::Kind_IsValid(finding.kind()) ? finding.kind() : wire::Finding::MISSING_BYTES,
        finding.inode(),
        finding.has_range() ? decode_range(finding.range()).intersect(kWholeFile) : kWholeFile);
  }
}

void FindingList::erase_range(InodeId inode, ByteRange range) {
  for (FileRanges& files : files_by_kind_) {
    const auto file = files.find(inode);
    if (file == files.end()) continue;
    file->second.erase(range);
    fill_smallest_gaps(file->second);
    if (file->second.empty()) files.erase(file);
  }
}

WireFindings FindingList::encode() const {
  WireFindings findings;
  for (size_t kind = 0; kind < files_by_kind_.size(); ++kind) {
    for (const auto& [inode, ranges] : files_by_kind_[kind]) {
      for (const ByteRange range : ranges.list_ranges()) {
        wire::Finding& finding = *findings.Add();
        finding.set_inode(inode);
        finding.set_kind(static_cast<Kind>(kind));
        encode_range(range, finding.mutable_range());
      }
    }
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
  return file != files.end() ? file->second.overlaps(range) : files.size() >= kMaxFindingFileCount;
}

bool FindingList::covers_file(InodeId inode) const {
  return has_differing_replicas(inode) ||
         overlaps(wire::Finding::MISSING_STRIPE, inode, kWholeFile);
}

bool FindingList::has_differing_replicas(InodeId inode) const {
  return has_missing_bytes(inode, kWholeFile) ||
         overlaps(wire::Finding::OTHER_DIFFERENCE, inode, kWholeFile);
}

bool FindingList::has_missing_bytes(InodeId inode, ByteRange range) const {
  return overlaps(wire::Finding::MISSING_BYTES, inode, range);
}

std::optional<std::pair<InodeId, uint64_t>> FindingList::find_first_missing_byte() const {
  const FileRanges& files = files_by_kind_[wire::Finding::MISSING_BYTES];
  if (files.empty()) return std::nullopt;
  const auto& [inode, ranges] = *files.begin();
  return std::pair(inode, ranges.get_bounds().begin);
}

}  // namespace seamfs::replication
