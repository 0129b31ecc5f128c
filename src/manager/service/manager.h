#pragma once

#include <memory>
#include <vector>

#include "manager/service/options.h"
#include "manager/service/storage/metadata_store.h"
#include "shared/common/runtime.h"
#include "shared/protocol/network.h"

namespace seamfs {

// One of the managers. The elected one owns the cluster map, the sessions and the
// namespace; see docs/internals/control-plane.md. All methods require the runtime lock.
class Manager {
 public:
  Manager(Runtime& runtime, Network& network, MetadataStore& store, ManagerOptions options);
  ~Manager();

  // Listens and joins the election. Fails if the options are invalid or the address is in use.
  Status start();
  [[nodiscard]] wire::ManagerStatistics get_statistics() const;
  // As WriterTable::list_stalled_writers(). Empty unless this manager leads.
  [[nodiscard]] std::vector<wire::WriterStatus> list_stalled_writers() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace seamfs
