#pragma once

#include <functional>
#include <map>

#include "client/data/file_writer.h"

namespace seamfs::client {

// Obtains new leases for the bytes of one file that were unsaved when the session was suspended,
// and makes those dirty again that no other node has overwritten or truncated since (L13). Until
// then it holds back the use of the cache for their groups, and all calls that save the file.
class WriteReclaimer {
 public:
  using LossHandler = std::function<void(ByteRange, const Error&)>;

  WriteReclaimer(const Context& context, FileCache& cache, LeaseCache& leases, FileWriter& writer,
                 FlushSource& flush_source, LossHandler handle_loss)
      : context_(context),
        cache_(cache),
        leases_(leases),
        writer_(writer),
        flush_source_(flush_source),
        handle_loss_(std::move(handle_loss)),
        retry_timer_(context.runtime) {}

  // Takes the bytes in flight in `range`, which is in one chunk. Requires
  // RequestRouter::is_suspended().
  void add_refused_range(ByteRange range);
  // To be called when the router has resumed.
  void send_requests();
  [[nodiscard]] bool is_active() const { return !groups_.empty(); }

 private:
  struct Group {
    std::map<uint64_t, RangeSet> unrequested_ranges;  // By the lease generation of their writes.
    size_t request_count = 0;
  };

  void send_group_requests(GroupId id, Group& group);
  void handle_reply(GroupId id, uint64_t generation, ByteRange piece, const Result<Reply>& reply);
  // Erases from `remaining` the bytes that the response grants or declares lost.
  void apply_response(GroupId id, const wire::DataResponse& response, RangeSet& remaining);
  void drop_range(ByteRange range, const Error& error);

  const Context& context_;
  FileCache& cache_;
  LeaseCache& leases_;
  FileWriter& writer_;
  FlushSource& flush_source_;
  LossHandler handle_loss_;
  std::map<GroupId, Group> groups_;
  CallbackScope scope_;
  Timer retry_timer_;
};

}  // namespace seamfs::client
