#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "shared/protocol/network.h"

namespace seamfs {

// Where the response to a request goes.
struct Caller {
  ConnectionId connection = 0;
  uint64_t request_id = 0;
};

struct Request {
  ConnectionId connection = 0;
  uint64_t connection_sequence = 0;  // See ConnectionTable::get_greeting_sequence().
  wire::ManagerRequest message;
  PeerIdentity peer;

  [[nodiscard]] Caller get_caller() const { return {connection, message.request_id()}; }
};

// Requests that wait for execution, with a count per connection.
class RequestQueue {
 public:
  void push_back(Request request) {
    ++counts_[request.connection];
    requests_.push_back(std::move(request));
  }
  void push_front(Request request) {
    ++counts_[request.connection];
    requests_.push_front(std::move(request));
  }
  Request pop_front() {
    Request request = std::move(requests_.front());
    requests_.pop_front();
    if (--counts_[request.connection] == 0) counts_.erase(request.connection);
    return request;
  }

  [[nodiscard]] bool empty() const { return requests_.empty(); }
  [[nodiscard]] size_t size() const { return requests_.size(); }
  [[nodiscard]] size_t count_requests(ConnectionId connection) const {
    const auto entry = counts_.find(connection);
    return entry == counts_.end() ? 0 : entry->second;
  }

 private:
  std::deque<Request> requests_;
  absl::flat_hash_map<ConnectionId, size_t> counts_;
};

}  // namespace seamfs
