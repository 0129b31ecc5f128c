#include "server/service/files/layout_verifier.h"

#include "shared/protocol/conversions.h"

namespace seamfs::server {
namespace {

constexpr size_t kMaxCachedLayouts = 16'384;

// Returns the offset that selects the request's group, if one does.
std::optional<uint64_t> find_routing_offset(const wire::DataRequest& request) {
  if (request.has_read()) return request.read().range().begin();
  if (request.has_lock()) return 0;
  const ByteRange needed = decode_range(request.lease().needed());
  return needed.empty() ? std::nullopt : std::optional(needed.begin);
}

Status check_contains_group(const FileLayout& layout, GroupId group) {
  if (layout.contains_group(group)) return {};
  return make_error(EINVAL, "the file has no chunks in group {}: inode={} group_count={}", group,
                    layout.inode, layout.group_count);
}

Status check_route(const FileLayout& layout, uint64_t offset, GroupId group) {
  if (!layout.is_band_known(offset)) {
    return make_error(EINVAL, "the request lacks the band of offset {} of inode {}", offset,
                      layout.inode);
  }
  if (layout.get_group(offset) == group) return {};
  return make_error(EINVAL, "offset {} of inode {} belongs to group {}, not to group {}", offset,
                    layout.inode, layout.get_group(offset), group);
}

}  // namespace

Status LayoutVerifier::verify_request(uint64_t key, const wire::DataRequest& request) {
  const FileLayout layout = decode_layout(request.layout());
  if (layout.inode != request.inode() || !is_signed(key, layout)) {
    return make_error(EINVAL,
                      "the manager has not issued this layout: inode={} group_count={} "
                      "creation_revision={}",
                      request.inode(), layout.group_count, layout.creation_revision);
  }
  SEAMFS_RETURN_IF_ERROR(check_contains_group(layout, request.group()));
  for (const GroupId group : request.size().groups()) {
    SEAMFS_RETURN_IF_ERROR(check_contains_group(layout, group));
  }
  for (const uint64_t offset : request.lookup().offsets()) {
    SEAMFS_RETURN_IF_ERROR(check_route(layout, offset, request.group()));
  }
  const auto offset = find_routing_offset(request);
  return offset ? check_route(layout, *offset, request.group()) : Status();
}

Status check_routing(const FileLayout& layout, GroupId group, const ExtentList& extents) {
  uint64_t span_end = 0;
  for (const Extent& extent : extents) {
    if (extent.offset < span_end) continue;
    SEAMFS_RETURN_IF_ERROR(check_route(layout, extent.offset, group));
    span_end = layout.get_span(extent.offset).end;
  }
  return {};
}

bool LayoutVerifier::is_signed(uint64_t key, const FileLayout& layout) {
  if (std::exchange(key_, key) != key) signed_layouts_.clear();
  const auto cached = signed_layouts_.find(layout.inode);
  if (cached != signed_layouts_.end() && cached->second == layout) return true;
  if (sign_layout(key, layout) != layout) return false;
  if (signed_layouts_.size() >= kMaxCachedLayouts) signed_layouts_.clear();
  signed_layouts_[layout.inode] = layout;
  return true;
}

}  // namespace seamfs::server
