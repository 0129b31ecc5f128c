#pragma once

#include "shared/protocol/data.pb.h"

namespace seamfs::client {

// If `request` is a read that asks for no read lease, adds it to a matching or new lookup of
// `batch` and returns true.
bool try_add_to_lookup(const wire::DataRequest& request, wire::ClientBatch& batch);

}  // namespace seamfs::client
