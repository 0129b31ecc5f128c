#pragma once

#include <functional>
#include <memory>

#include "server/service/options.h"
#include "server/store/store.h"
#include "shared/common/runtime.h"
#include "shared/protocol/network.h"

namespace seamfs {

// One storage server: its link to the manager, its replicas, and the primary's side of
// data.proto. Every method except the constructor and destructor requires the runtime lock.
class StorageServer {
 public:
  // Called at most once, after a successful start. The process should then exit.
  using FatalErrorHandler = std::function<void(const Error&)>;

  // `store` is not open yet. The references must outlive this object.
  StorageServer(Runtime& runtime, Network& network, Store& store, ServerOptions options,
                FatalErrorHandler handle_fatal_error);
  ~StorageServer();

  // Opens the store and listens. Succeeds without waiting for a manager.
  void start(Callback<void> callback);
  // All zero until start() has succeeded.
  [[nodiscard]] wire::TargetStatistics get_statistics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace seamfs
