#pragma once

#include "server/fragments/service/corruption_table.h"

namespace seamfs::fragments {

// Executes a List request. `callback` runs once the listed fragments are durable, which may be
// within this call.
void list_fragments(const FragmentContext& context, FragmentStore& fragments,
                    const CorruptionTable& corruption, const wire::FragmentRequest& request,
                    Callback<wire::FragmentResponse> callback);

}  // namespace seamfs::fragments
