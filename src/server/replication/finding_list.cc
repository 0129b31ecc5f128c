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
  FileRanges& files = kind == wire::Finding::MISSING_BYTES ? missing_bytes_ : other_damage_;
  if (range.empty() || (files.size() >= kMaxFindingFileCount && !files.contains(inode))) return;
  files[inode].insert(range);
  fill_smallest_gaps(files[inode]);
}

void FindingList::add_findings(const WireFindings& findings) {
  for (const wire::Finding& finding : findings) {
    add_range(
        finding.kind(), finding.inode(),
        finding.has_range() ? decode_range(finding.range()).intersect(kWholeFile) : kWholeFile);
  }
}

void FindingList::erase_range(InodeId inode, ByteRange range) {
  for (FileRanges* files : {&missing_bytes_, &other_damage_}) {
    const auto file = files->find(inode);
    if (file == files->end()) continue;
    file->second.erase(range);
    fill_smallest_gaps(file->second);
    if (file->second.empty()) files->erase(file);
  }
}

WireFindings FindingList::encode() const {
  WireFindings findings;
  for (const Kind kind : {wire::Finding::MISSING_BYTES, wire::Finding::OTHER_DAMAGE}) {
    for (const auto& [inode, ranges] :
         kind == wire::Finding::MISSING_BYTES ? missing_bytes_ : other_damage_) {
      for (const ByteRange range : ranges.list_ranges()) {
        wire::Finding& finding = *findings.Add();
        finding.set_inode(inode);
        finding.set_kind(kind);
        encode_range(range, finding.mutable_range());
      }
    }
  }
  return findings;
}

std::set<InodeId> FindingList::list_inodes() const {
  std::set<InodeId> inodes;
  for (const FileRanges* files : {&missing_bytes_, &other_damage_}) {
    for (const auto& [inode, ranges] : *files) inodes.insert(inode);
  }
  return inodes;
}

bool FindingList::covers_file(InodeId inode) const {
  return has_missing_bytes(inode, kWholeFile) || other_damage_.contains(inode) ||
         other_damage_.size() >= kMaxFindingFileCount;
}

bool FindingList::has_missing_bytes(InodeId inode, ByteRange range) const {
  const auto file = missing_bytes_.find(inode);
  return file != missing_bytes_.end() ? file->second.overlaps(range)
                                      : missing_bytes_.size() >= kMaxFindingFileCount;
}

std::optional<std::pair<InodeId, uint64_t>> FindingList::find_first_missing_byte() const {
  if (missing_bytes_.empty()) return std::nullopt;
  const auto& [inode, ranges] = *missing_bytes_.begin();
  return std::pair(inode, ranges.get_bounds().begin);
}

}  // namespace seamfs::replication
