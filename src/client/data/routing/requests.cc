#include "client/data/routing/requests.h"

#include "shared/protocol/conversions.h"

namespace seamfs::client {

wire::DataRequest make_request(GroupId group, InodeId inode) {
  wire::DataRequest request;
  request.set_group(group);
  request.set_inode(inode);
  return request;
}

wire::DataRequest make_request(GroupId group, const FileLayout& layout) {
  wire::DataRequest request = make_request(group, layout.inode);
  encode_layout(layout, request.mutable_layout());
  return request;
}

wire::DataRequest make_read_request(const FileLayout& layout, ByteRange piece,
                                    wire::ReadRequest::Mode mode) {
  wire::DataRequest request = make_request(layout.get_group(piece.begin), layout);
  encode_band(layout, piece.begin, request.mutable_layout());
  encode_range(piece, request.mutable_read()->mutable_range());
  request.mutable_read()->set_mode(mode);
  return request;
}

wire::DataRequest make_lease_request(const FileLayout& layout, GroupId group,
                                     const StridedRange& pattern) {
  wire::DataRequest request = make_request(group, layout);
  // A needed range lies in the pattern's first chunk. Speculation needs no band.
  if (layout.is_band_known(pattern.offset)) {
    encode_band(layout, pattern.offset, request.mutable_layout());
  }
  encode_pattern(pattern, request.mutable_lease()->mutable_pattern());
  return request;
}

}  // namespace seamfs::client
