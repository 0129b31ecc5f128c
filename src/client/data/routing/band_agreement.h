#pragma once

#include "client/data/routing/request_router.h"

namespace seamfs::client {

// Returns the stride of band `band_index`, once every group of the file stores it (B1). If the band
// is undecided, that is `proposal` or another client's, and without a proposal it is nothing.
// Fails with EIO if the groups store different strides, which needs an accepted loss.
void agree_on_stride(RequestRouter& router, const CallbackScope& scope, const FileLayout& layout,
                     uint64_t band_index, std::optional<uint64_t> proposal,
                     Callback<std::optional<uint64_t>> callback);

}  // namespace seamfs::client
