#pragma once

#include "server/service/context.h"

namespace seamfs::server {

// Obtains the space for one group's inline flushes and appends from its members (M10, C9).
class SpaceService {
 public:
  explicit SpaceService(GroupContext& group) : group_(group) {}

  // Returns false if `request` is a flush that must wait for a backup's reply. It must then stay
  // the first of the group's queue, which is advanced after the reply.
  bool prepare_flush(Request& request);
  // Fails with ENOSPC unless the flush is admitted. Requires prepare_flush() in the same event.
  [[nodiscard]] Status check_flush(const Request& request) const;
  // Returns the account that pays for the flush.
  [[nodiscard]] SpaceAccount select_account(const Request& request) const;
  void handle_grant_request(Request request);

 private:
  [[nodiscard]] SpaceDemand make_demand(const Request& request) const;
  // Fails with ENOSPC if the client should wait for collection, because `byte_count` inline bytes
  // would use up the returning space three times as fast as stripes.
  [[nodiscard]] Status check_collection(uint64_t byte_count) const;

  GroupContext& group_;
  bool is_waiting_ = false;
  bool is_refused_ = false;  // The result of the last wait.
};

}  // namespace seamfs::server
