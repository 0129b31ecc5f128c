#pragma once

#include <memory>

#include "manager/etcd/json_client.h"
#include "manager/etcd/options.h"
#include "manager/etcd/start_decision.h"

namespace seamfs {

inline constexpr std::string_view kSummaryPath = "/seamfs/v2/data-summary";

// Returns kSummaryPath with a query that identifies the reader.
std::string make_summary_path(size_t reader_index);
// Returns nothing if `document` is malformed.
std::optional<DataSummary> decode_summary(const Json& document);

// While a member is stopped, its supervisor listens on the member's client address and answers a
// GET of kSummaryPath with the member's DataSummary. Other requests fail with status 503.
class SummaryServer {
 public:
  // Fails with EADDRINUSE if the address is in use. Serves on a thread of its own until it is
  // destroyed.
  static Result<std::unique_ptr<SummaryServer>> start(const EtcdOptions& options,
                                                      const DataSummary& data);
  virtual ~SummaryServer() = default;

  // True if that member's supervisor has fetched the summary since the previous call.
  virtual bool take_read_flag(size_t reader_index) = 0;
};

}  // namespace seamfs
