#pragma once

#include <vector>

#include "shared/metrics/exporter.h"
#include "shared/protocol/control.pb.h"

namespace seamfs {

// Returns seamfs_server_* for the sum of the disks, and seamfs_disk_* for each of them.
std::vector<Metric> list_server_metrics(const std::vector<wire::TargetReport>& reports);

}  // namespace seamfs
