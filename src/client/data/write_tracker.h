#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "client/data/data_client.h"

namespace seamfs::client {

// Records how far each writable handle has got, for the session's renewals.
class WriteTracker {
 public:
  void add_handle(HandleId handle, InodeId inode, const std::optional<SurveyLayout>& survey);
  // `extents` are contiguous and not empty. Ignores a handle that was not added.
  void record_write(HandleId handle, const ExtentList& extents);
  void close_handle(HandleId handle, TimePoint now);
  // Adds the open handles that have written, and the strided ones that were closed recently.
  void fill_report(TimePoint now, wire::DataPathReport& report) const;

 private:
  struct Writer {
    HandleId handle = 0;
    InodeId inode = 0;
    std::optional<SurveyLayout> survey;
    uint64_t write_count = 0;
    ByteRange last_run;
    uint64_t last_distance = 0;  // Between the beginnings of the last two runs.
    uint64_t stride = 0;
    std::optional<TimePoint> close_time;
  };

  absl::flat_hash_map<HandleId, Writer> open_writers_;
  std::deque<Writer> closed_writers_;  // Oldest first.
};

}  // namespace seamfs::client
