#pragma once

#include "tools/bench/record_checker.h"

namespace seamfs::bench {

// Verifies the records of one writer in order: as they appear, or in a verify-only run at once.
class WriterFollower {
 public:
  // Takes every `index_step`th record, from `first_index` on.
  WriterFollower(const SurveyContext& context, SurveyFile& file, uint32_t file_index,
                 uint32_t writer, uint64_t first_index = 0, uint64_t index_step = 1);

  // Both fail if a read fails or the next record does not arrive within the timeout.
  Status verify_records();
  // Verifies at least one record. Requires !is_finished().
  Status verify_next_records();
  [[nodiscard]] bool is_finished() const {
    return next_index_ >= record_count_ || context_.shared.is_aborted;
  }

 private:
  [[nodiscard]] uint64_t choose_batch_size() const;
  Status verify_next_batch();
  void accept_record(ByteRange range, const Verification& verification);

  const SurveyContext& context_;
  const SurveyOptions& options_;
  const uint32_t writer_;
  const bool is_polling_;
  RecordChecker checker_;
  uint64_t record_count_;
  uint64_t next_index_;
  const uint64_t index_step_;
  uint64_t first_write_time_ = 0;
  uint64_t last_write_time_ = 0;
};

}  // namespace seamfs::bench
