#pragma once

#include "api/blocking_client.h"
#include "metrics/exporter.h"

namespace seamfs {

// Serves the statistics of `client`, which must outlive the result, at HOST:PORT.
Result<std::unique_ptr<MetricsExporter>> export_client_metrics(const std::string& address,
                                                               BlockingClient& client);

}  // namespace seamfs
