#pragma once

#include <memory>

#include "manager/etcd/options.h"
#include "manager/service/storage/metadata_store.h"
#include "shared/common/runtime.h"

namespace seamfs {

// Returns a store that runs transactions, one at a time, on a thread of its own. It prefers the
// local member and moves to the next one after a failure. Does not contact etcd yet. Destroy the
// store without the runtime lock, after the runtime has stopped and before it is destroyed.
Result<std::unique_ptr<MetadataStore>> create_etcd_store(Runtime& runtime,
                                                         const EtcdOptions& options);

}  // namespace seamfs
