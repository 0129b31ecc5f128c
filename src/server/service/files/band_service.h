#pragma once

#include <functional>

#include "server/service/context.h"

namespace seamfs::server {

// Keeps one group's write-once records of the files' bands (B1).
class BandService {
 public:
  // `repeat_request` passes a request to handle_request() again, once the group serves.
  BandService(GroupContext& group, std::function<void(Request)> repeat_request)
      : group_(group), repeat_request_(std::move(repeat_request)) {}

  void handle_request(Request request);

 private:
  // `record` is committed, and was read at `chunk_version`.
  void update_record(Request request, wire::BandRecord record, Version chunk_version);
  void store_record(Request request, wire::BandRecord record);
  void respond(const Request& request, const wire::BandRecord& record) const;
  void repeat(Request request);
  [[nodiscard]] bool is_first_group(const Request& request) const;
  [[nodiscard]] uint64_t sign_stride(const Request& request, uint64_t stride) const;

  GroupContext& group_;
  std::function<void(Request)> repeat_request_;
};

}  // namespace seamfs::server
