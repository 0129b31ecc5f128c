#pragma once

#include "shared/common/types.h"

namespace seamfs {

// Any values are safe.
struct CollectionOptions {
  // From the listing of a stripe to its check. If its references arrive later, they are refused,
  // and the writer writes the bytes again.
  Duration grace_time = std::chrono::seconds(3);
  // Between two checks in a set in which no garbage is found.
  Duration check_interval = std::chrono::milliseconds(100);
  // From a write until its inline bytes or its narrow stripe become part of a wide stripe.
  Duration conversion_delay = std::chrono::seconds(30);
};

}  // namespace seamfs
