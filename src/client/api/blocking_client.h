#pragma once

#include <atomic>
#include <span>
#include <stop_token>
#include <tuple>

#include "client/api/completion.h"
#include "client/filesystem/client.h"
#include "shared/config/client_config.h"
#include "shared/rpc/transport.h"

namespace seamfs {

inline constexpr uint64_t kMaxWriteBytes = 4 * kMiB;  // The limit of DataClient::write().

// The value type of the Callback that is the last parameter of a Client method.
template <typename Method>
struct CallbackValue;
template <typename T>
struct CallbackValue<Callback<T>> {
  using Type = T;
};
template <typename... Parameters>
struct CallbackValue<void (Client::*)(Parameters...)>
    : CallbackValue<std::tuple_element_t<sizeof...(Parameters) - 1, std::tuple<Parameters...>>> {};

// A Client with its own Transport, for application threads. Thread-safe. Copies and checksums
// run on the calling thread, outside the runtime lock.
class BlockingClient {
 public:
  static Result<std::unique_ptr<BlockingClient>> connect(const ClientConfig& config);
  // As connect(), without waiting. Calls block until the session exists, or fail with the error
  // that `callback` gets.
  static Result<std::unique_ptr<BlockingClient>> start_connection(const ClientConfig& config,
                                                                  Callback<void> callback);
  BlockingClient(std::unique_ptr<Transport> transport, const ClientOptions& options);
  // Disconnects, unless disconnect() has been called. No call may be in progress.
  ~BlockingClient();

  // As Client::disconnect(). Calls in progress on other threads fail.
  Status disconnect();
  // Disconnects and joins the network threads. No call completes afterwards.
  Status stop();

  // Calls a Client method and waits for its callback: call(&Client::lookup, parent, name).
  template <typename Method, typename... Arguments>
  auto call(Method method, Arguments&&... arguments) {
    Completion<typename CallbackValue<Method>::Type> completion;
    transport_->run_exclusive_and_send([&] {
      (client_.*method)(std::forward<Arguments>(arguments)..., completion.make_callback());
    });
    return completion.wait();
  }

  // As call(), for a change that the manager checks and audits as one of `process`.
  template <typename Method, typename... Arguments>
  auto call_for(CallingProcess process, Method method, Arguments&&... arguments) {
    Completion<typename CallbackValue<Method>::Type> completion;
    transport_->run_exclusive_and_send([&] {
      const CallingProcess own_process = client_.exchange_calling_process(process);
      (client_.*method)(std::forward<Arguments>(arguments)..., completion.make_callback());
      client_.exchange_calling_process(own_process);
    });
    return completion.wait();
  }

  // Runs `function(client)` under the runtime lock.
  template <typename Function>
  void run_exclusive(Function function) {
    transport_->run_exclusive([this, &function] { function(client_); });
  }

  // As Client::may_have_set_id_files(). Takes no lock.
  [[nodiscard]] bool may_have_set_id_files() const { return client_.may_have_set_id_files(); }
  Status write(HandleId handle, uint64_t offset, std::span<const std::byte> bytes);
  // A stop request makes a blocked call fail with EINTR. One on `abandon_token` calls
  // Client::abandon_lock().
  Result<std::optional<wire::FileLock>> lock(HandleId handle, wire::LockRequest request,
                                             const std::stop_token& stop_token = {},
                                             const std::stop_token& abandon_token = {});
  [[nodiscard]] CertificateInfo get_certificate() const {
    return transport_->get_own_certificate();
  }
  ClientStatistics get_statistics();
  PhaseLatencies get_latencies();

 private:
  std::unique_ptr<Transport> transport_;
  Client client_;
  std::atomic<bool> is_connected_ = false;
};

}  // namespace seamfs
