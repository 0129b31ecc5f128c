#pragma once

#include <functional>
#include <map>

#include "client/filesystem/handle_table.h"
#include "shared/common/range_set.h"

namespace seamfs {

class UnreportedLosses;

// Decides which handles report a file's lost writes, and which of their writes end that loss (P7).
class WriteErrorTracker {
 public:
  WriteErrorTracker(SessionManager& sessions, HandleTable& handles);

  // Passes the file's loss to `handle`, and the first time also to the writable handles of its
  // process.
  void inherit_loss(HandleId handle);
  // These wrap the callback of a write or an append that starts now.
  [[nodiscard]] Callback<void> track_rewrite(HandleId handle, const ExtentList& extents,
                                             Callback<void> callback);
  [[nodiscard]] Callback<uint64_t> track_rewrite(HandleId handle, const Buffer& data,
                                                 Callback<uint64_t> callback);
  // Returns a callback for a sync or close that fails if `handle` has inherited a loss by now. A
  // successful sync also erases the handle's rewritten ranges from the file's loss, and one that
  // fails with ENOSPC records the handle's process, unless that is `calling_process_id`.
  [[nodiscard]] Callback<void> add_inherited_loss(HandleId handle, uint32_t calling_process_id,
                                                  Callback<void> callback);
  void record_refused_writer(InodeId inode, uint32_t process_id);
  void erase_handle(HandleId handle) { rewritten_ranges_.erase(handle); }

 private:
  // Returns a function to call with the range of a write that starts now, if that succeeds. It is
  // null if the file has no reported loss.
  [[nodiscard]] std::function<void(ByteRange)> make_rewrite_recorder(HandleId handle);

  SessionManager& sessions_;
  UnreportedLosses& losses_;
  HandleTable& handles_;
  std::map<HandleId, RangeSet> rewritten_ranges_;  // The lost bytes that a handle has written.
};

}  // namespace seamfs
