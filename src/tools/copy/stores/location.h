#pragma once

#include "tools/copy/stores/store.h"

namespace seamfs::copy {

// A LOCATION of the command line: CLUSTER_FILE:PATH, a local path or s3://BUCKET/KEY.
struct LocationName {
  enum class Kind { kLocal, kCluster, kS3 };

  static Result<LocationName> parse(const std::string& text);
  // Connects to the store.
  [[nodiscard]] Result<Location> open() const;
  // True if `other` is this path or lies below it.
  [[nodiscard]] bool contains(const LocationName& other) const;

  Kind kind = Kind::kLocal;
  std::string store_name;  // The cluster file or the bucket.
  Path path;
  bool has_trailing_slash = false;
};

}  // namespace seamfs::copy
