#pragma once

#include <cstdint>

#include "shared/protocol/conversions.h"
#include "shared/protocol/data.pb.h"

namespace seamfs::client {

using RequestId = uint64_t;

// A successful response.
struct Reply {
  const wire::DataResponse* response = nullptr;  // Valid during the callback.
  ExtentList extents;                            // Verified against their checksums.
  uint64_t frame_sequence = 0;  // Identifies the frame whose payload `extents` keep allocated.
  uint64_t frame_bytes =
      0;  // 0 if the bytes came from stripes, in frames that other replies share.
};

}  // namespace seamfs::client
