#pragma once

#include <functional>

#include "server/store/store.h"

namespace seamfs {

// The index entries that writers produce when they interleave records and save them as stripes.
struct SurveyModel {
  uint64_t writer_count = 1000;
  uint64_t row_count = 320;
  uint64_t record_bytes = 47'008;
  uint64_t stripe_record_count = 32;
  uint32_t data_count = 12;
  uint32_t parity_count = 3;
  uint32_t set_size = 39;
  uint64_t group_count = 32;
  bool has_columns = true;  // Otherwise the groups take spans of 2 GiB in turn.
  InodeId inode = 2;

  struct Stripe {
    // By group. Each has a version, and its references' checksums are random.
    std::vector<Mutation> commits;
    std::vector<std::pair<TargetId, Mutation>> fragments;  // Their bytes are zeros.
  };

  // Passes the stripes in about the order of their rows, and in random order within those.
  void generate_stripes(uint64_t seed, const std::function<void(Stripe)>& handle_stripe) const;
  [[nodiscard]] GroupId get_group(uint64_t chunk_index) const;
};

}  // namespace seamfs
