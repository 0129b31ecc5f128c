#pragma once

#include <span>

#include "shared/protocol/map.pb.h"

namespace seamfs {

// Adds `target` to `set`, without an incarnation.
void add_set_member(wire::StripeSet& set, const wire::Target& target);

// Adds each of `targets` to `sets` until it is in `overlap_count` of them. Each set gets as many
// failure domains and hosts as possible, and two hosts get as few common sets as possible, so that
// all others have an even part in the rebuild of one. Sizes may differ by `size_tolerance` for
// that. `targets` are ordered by failure domain and host. Other members of `sets` are ignored.
void assign_to_sets(std::span<const wire::Target* const> targets,
                    std::span<wire::StripeSet* const> sets, uint32_t overlap_count,
                    size_t size_tolerance);

}  // namespace seamfs
