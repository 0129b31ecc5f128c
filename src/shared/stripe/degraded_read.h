#pragma once

#include <optional>

#include "shared/stripe/get_cache.h"

namespace seamfs::stripe {

using RangeChecksums = std::vector<std::pair<ByteRange, uint32_t>>;

// `bytes` start at `position` of their fragment, and cover each range of `checksums`.
bool verify_checksums(const Buffer& bytes, uint64_t position, const RangeChecksums& checksums);

// A range of one fragment, to be read from whichever members can supply it.
struct DegradedRead {
  StripeAddress address;
  uint32_t fragment_index = 0;
  ByteRange range;
  RangeChecksums checksums;  // Of parts of `range`. Parity has none.
  // For a whole parity fragment: the ascending checksums of each data fragment, which verify the
  // sources from which it is decoded.
  std::vector<RangeChecksums> data_checksums;
  // Has failed or is late, so its bytes are requested only if the others do not suffice.
  std::optional<TargetId> avoided_target;
  Duration late_time{};                  // After this, a member that has not answered is bypassed.
  GetCache* cache = nullptr;             // With a cache, ENOENT may be out of date.
  std::vector<TargetId> silent_targets;  // Asked for their fragments, but not awaited at first.
  std::vector<TargetId> out_targets;     // Their failure counts as an answer without a fragment.
  // Unless it is empty, only these holders are read, the first ones by preference.
  std::vector<std::pair<TargetId, FragmentShape>> known_sources;
};

// Asks every member of the set which fragment it has, and then reads the range from a copy of the
// fragment or decodes it from data_count others. Fails with ENOENT if every member has answered at
// the set's epoch and the intact fragments do not suffice, and with EHOSTUNREACH if one has not.
// `callback` runs after this call has returned, unless `client` is stopped first.
void start_degraded_read(Runtime& runtime, FragmentClient& client, const wire::StripeSet& set,
                         const DegradedRead& read, Callback<Buffer> callback);

}  // namespace seamfs::stripe
