#pragma once

#include "client/api/blocking_client.h"
#include "shared/metrics/exporter.h"

namespace seamfs {

// Serves the statistics of `client`, which must outlive the result, at HOST:PORT.
Result<std::unique_ptr<MetricsExporter>> export_client_metrics(const std::string& address,
                                                               BlockingClient& client);

}  // namespace seamfs
