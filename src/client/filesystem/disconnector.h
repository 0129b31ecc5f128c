#pragma once

#include <optional>

#include "client/filesystem/handle_table.h"

namespace seamfs {

class Client;

// The steps of Client::disconnect(): wait for truncations, close the handles, complete the stripes
// and close the session.
class Disconnector {
 public:
  Disconnector(Runtime& runtime, Client& client, SessionManager& sessions, HandleTable& handles)
      : runtime_(runtime),
        client_(client),
        sessions_(sessions),
        handles_(handles),
        timer_(runtime) {}

  void disconnect(Callback<void> callback);
  // These enclose each truncate that may remove bytes.
  void begin_truncation() { ++pending_truncation_count_; }
  void finish_truncation();
  // A file is no longer open.
  void handle_file_release();

 private:
  void close_all_handles();
  void complete_stripes();
  void finish_disconnect();

  Runtime& runtime_;
  Client& client_;
  SessionManager& sessions_;
  HandleTable& handles_;
  size_t pending_truncation_count_ = 0;
  // The handles to close once pending_truncation_count_ is 0.
  std::optional<HandleTable::Entries> deferred_handles_;
  Callback<void> callback_;  // Null before disconnect() and after its last step has begun.
  Status status_;
  Timer timer_;
};

}  // namespace seamfs
