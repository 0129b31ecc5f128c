#pragma once

#include "server/fragments/group_stripe_writer.h"
#include "server/fragments/maintenance/conversion_queue.h"
#include "shared/stripe/stripe_reader.h"

// Moves saved bytes of one group to a new stripe, while clients use their file. The invariants
// (S6):
//
// 1. The version of each source extent is listed before its bytes are read. A version names one
//    write, and never returns to a byte that has lost it.
// 2. A byte gets its new reference only if it has that version at the moment at which the primary
//    orders the mutation. So no overwrite and no truncate is undone, and no lease is needed.
// 3. The byte keeps its version and writer, and the file its size and modification time.
// 4. The old copy is dropped only by that mutation, which follows the last fragment of the new
//    stripe, and is refused if the stripe has been closed (S5). An old stripe is then collected.
// 5. Unverified bytes are never a source, and nothing is converted while a write could supersede
//    the history of an absent disk.

namespace seamfs::fragments {

struct SourceExtent {
  ByteRange range;
  Version version;
  bool is_reference = false;
};

using SourceExtents = std::vector<SourceExtent>;

// `sources` are ascending, not empty, and within the limits of one stripe and one mutation.
// `callback` runs later, with the sources whose conversion should be tried again.
void start_conversion(const FragmentContext& context, stripe::StripeReader& reader,
                      GroupStripeWriter& writer, GroupFile file, SourceExtents sources,
                      std::function<void(const SourceExtents&)> callback);

}  // namespace seamfs::fragments
