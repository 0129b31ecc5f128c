#pragma once

#include <filesystem>

#include "server/store/metadata_files.h"
#include "server/store/worker_pool.h"
#include "shared/common/runtime.h"

namespace seamfs::store {

// Metadata files in a directory, which the first write creates.
class MetadataDirectory final : public MetadataFiles {
 public:
  MetadataDirectory(Runtime& runtime, std::filesystem::path path)
      : runtime_(runtime), path_(std::move(path)) {}

  void write_file(Write write, Callback<void> callback) override;
  void read_file(std::string name, uint64_t offset, uint64_t max_size,
                 Callback<std::string> callback) override;

 private:
  Runtime& runtime_;
  std::filesystem::path path_;
  WorkerPool worker_{"metadata", 1};
};

}  // namespace seamfs::store
