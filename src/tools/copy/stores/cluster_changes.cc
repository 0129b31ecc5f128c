#include "tools/copy/stores/cluster_changes.h"

#include <sstream>

#include "shared/placement/evidence.h"

namespace seamfs::copy {
namespace {

struct Watermark {
  Version version;        // The copy has all of the group's changes up to this one.
  Version write_version;  // Of the file's last write among them.
  Revision loss_revision = 0;
};

using Watermarks = std::map<GroupId, Watermark>;

std::string format_token(const Watermarks& watermarks) {
  std::string token;
  for (const auto& [group, mark] : watermarks) {
    token += fmt::format("{} {} {} {} {} {} ", group, mark.version.epoch, mark.version.sequence,
                         mark.write_version.epoch, mark.write_version.sequence, mark.loss_revision);
  }
  return token;
}

Watermarks parse_token(const std::string& token) {
  Watermarks watermarks;
  std::istringstream stream(token);
  GroupId group = 0;
  for (Watermark mark; stream >> group >> mark.version.epoch >> mark.version.sequence >>
                       mark.write_version.epoch >> mark.write_version.sequence >>
                       mark.loss_revision;) {
    watermarks[group] = mark;
  }
  return watermarks;
}

// False if the group may have lost a write that `mark` includes (R7, R8).
bool has_same_history(const wire::Group& group, const Watermark& mark) {
  return group.loss().revision() == mark.loss_revision &&
         std::ranges::none_of(group.gaps(), [&](const wire::HistoryGap& gap) {
           return decode_version(gap.data_version()) < mark.write_version &&
                  mark.write_version.epoch < gap.lease_epoch();
         });
}

struct GroupScan {
  GroupId group = 0;
  ByteRange range;  // Not listed yet.
  Watermark since;
  std::optional<Watermark> next;  // From the first page, which precedes all reads.
};

// Returns the next page of each scan.
std::vector<Result<wire::ExtentListReply>> request_pages(BlockingClient& client, HandleId handle,
                                                         const std::vector<GroupScan*>& scans) {
  std::vector<Completion<wire::ExtentListReply>> completions(scans.size());
  client.run_exclusive([&](Client& locked) {
    for (size_t index = 0; index < scans.size(); ++index) {
      const GroupScan& scan = *scans[index];
      locked.list_changes(handle, scan.group, scan.range, scan.since.version,
                          completions[index].make_callback());
    }
  });
  std::vector<Result<wire::ExtentListReply>> pages;
  pages.reserve(scans.size());
  for (auto& completion : completions) pages.push_back(completion.wait());
  return pages;
}

}  // namespace

Result<ChangeList> list_cluster_changes(BlockingClient& client, HandleId handle,
                                        const FileLayout& layout, ByteRange range,
                                        const std::string& token, uint64_t unit) {
  Watermarks watermarks = parse_token(token);
  if (watermarks.empty() && !token.empty()) {  // --salvage has marked it.
    return list_cluster_changes(client, handle, layout, range, "", unit);
  }
  const auto old_map = client.call(&Client::get_cluster_map);
  SEAMFS_RETURN_IF_ERROR(old_map);
  std::vector<GroupScan> scans;
  for (const GroupId group : layout.list_all_groups()) {
    scans.push_back({group, range, watermarks[group]});
  }
  ChangeList changes{.removed_offset = token.empty() ? 0 : kMaxFileBytes};
  while (true) {
    std::vector<GroupScan*> unfinished_scans;
    for (GroupScan& scan : scans) {
      if (!scan.range.empty()) unfinished_scans.push_back(&scan);
    }
    if (unfinished_scans.empty()) break;
    const auto pages = request_pages(client, handle, unfinished_scans);
    for (size_t index = 0; index < pages.size(); ++index) {
      SEAMFS_RETURN_IF_ERROR(pages[index]);
      const wire::ChangeList& page = pages[index]->changes();
      GroupScan& scan = *unfinished_scans[index];
      for (const uint64_t chunk_index : page.chunk_indexes()) {
        changes.ranges.insert(align_range(get_chunk_range(chunk_index), unit));
      }
      // Reading the holes shows whether they are lost bytes.
      if (pages[index]->has_accepted_loss() &&
          (token.empty() || decode_version(page.write_version()) > scan.since.version)) {
        changes.ranges.insert(align_range(range, unit));
      }
      changes.removed_offset = std::min(changes.removed_offset, page.truncated_offset());
      if (!token.empty()) changes.truncated_offset = changes.removed_offset;
      const Version version = decode_version(page.watermark());
      if (!scan.next)
        scan.next = {version, std::min(version, decode_version(page.write_version()))};
      scan.range.begin = pages[index]->listed_end();
    }
  }

  // This map has every recovery that preceded the replies.
  const auto map = client.call(&Client::get_cluster_map);
  SEAMFS_RETURN_IF_ERROR(map);
  watermarks.clear();
  for (GroupScan& scan : scans) {
    const wire::Group& group = map->groups.at(scan.group);
    if (!token.empty() &&
        (scan.next->version < scan.since.version || !has_same_history(group, scan.since))) {
      return list_cluster_changes(client, handle, layout, range, "", unit);
    }
    const auto old_group = old_map->groups.find(scan.group);
    if (old_group != old_map->groups.end()) {
      scan.next->loss_revision = old_group->second.loss().revision();
    }
    watermarks[scan.group] = *scan.next;
  }
  changes.token = format_token(watermarks);
  return changes;
}

}  // namespace seamfs::copy
