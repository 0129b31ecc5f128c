#pragma once

#include <optional>

#include "client/api/blocking_client.h"

namespace seamfs {

struct RestoreOptions {
  std::string path;      // With a leading slash and no trailing one, or "" for the root.
  std::string new_path;  // Unless empty, it replaces `path`.
  std::optional<int64_t> time_ns;
  // Whether a directory gets back its possible journals. If unset, they make the restore fail.
  std::optional<bool> includes_journals;
};

// Parses a time of RFC 3339, such as "2027-01-10T14:30:00Z".
Result<int64_t> parse_time_ns(const std::string& text);

// Restores one state of `options.path`. `entries` are those at or below it, oldest first.
Status restore_state(BlockingClient& client, std::vector<wire::AuditEvent> entries,
                     const RestoreOptions& options);

}  // namespace seamfs
