#pragma once

#include "manager/service/recovery/metadata_image.h"

// Converts between a cluster map and the records of an image. Sessions are not converted.
namespace seamfs {

ClusterMap read_map_records(const MetadataImage& image);
// `map` is at least as new as the image.
void write_map_records(const ClusterMap& map, MetadataImage& image);

}  // namespace seamfs
