#pragma once

#include <array>
#include <utility>

#include "shared/common/latency_histogram.h"

namespace seamfs {

// The timed parts of an fsync and of a read. docs/monitoring.md defines them.
enum class Phase {
  kFsync,
  kLeaseRequest,
  kStripeWrite,
  kReferenceCommit,
  kInlineCommit,
  kLookup,
  kFragmentRead,
};

inline constexpr std::array kPhaseNames{
    "fsync",         "lease_request", "stripe_write", "reference_commit",
    "inline_commit", "lookup",        "fragment_read"};

struct PhaseLatencies {
  LatencyHistogram& operator[](Phase phase) { return histograms[std::to_underlying(phase)]; }
  const LatencyHistogram& operator[](Phase phase) const {
    return histograms[std::to_underlying(phase)];
  }

  std::array<LatencyHistogram, kPhaseNames.size()> histograms;
};

}  // namespace seamfs
