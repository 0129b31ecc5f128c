#pragma once

#include "manager/service/metadata_image.h"

// Converts between a cluster map and the records of an image. Sessions are not converted.
namespace seamfs {

ClusterMap read_map_records(const MetadataImage& image);
// Replaces the image's groups, truncations and tombstones, and updates its targets.
void write_map_records(const ClusterMap& map, MetadataImage& image);

}  // namespace seamfs
