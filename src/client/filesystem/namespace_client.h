#pragma once

#include <functional>
#include <string>

#include "client/filesystem/client.h"

namespace seamfs {

// Validates namespace requests and sends them to the manager. Callbacks run from deferred tasks.
// A request whose `required_session` is not 0 fails once that session has expired.
class NamespaceClient {
 public:
  using Request = wire::NamespaceRequest;
  using Reply = wire::NamespaceReply;

  // `on_change` runs before each change is sent.
  NamespaceClient(Runtime& runtime, SessionManager& sessions, const ClientOptions& options,
                  std::function<void()> on_change);

  // A change names the calling process, and waits until the earlier writes are saved or lost.
  void execute_call(Request request, Callback<Reply> callback, SessionId required_session = 0);
  // As execute_call(), without the reply.
  void execute_change(Request request, Callback<void> callback, SessionId required_session = 0);
  // Sends `request` unchanged and at once.
  void send_request(Request request, Callback<Reply> callback, SessionId required_session);

  [[nodiscard]] CallingProcess& get_calling_process() { return calling_process_; }
  // Storage servers refuse the admin certificate, so a request to them would wait forever.
  [[nodiscard]] Status check_data_access() const;

 private:
  Runtime& runtime_;
  SessionManager& sessions_;
  const std::string node_name_;
  CallingProcess calling_process_;
  const std::function<void()> on_change_;
  bool is_admin_ = false;  // Known once the manager has returned an inode.
};

}  // namespace seamfs
