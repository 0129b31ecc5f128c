#pragma once

#include <optional>
#include <vector>

#include "client/api/blocking_client.h"

// Directory quotas by path, for the C API and the command line.
namespace seamfs {

using Quota = wire::NamespaceReply::Quota;

inline constexpr uint64_t kUnlimited = UINT64_MAX;

// These two need the admin certificate, and visit the whole tree. Repeating one completes it after
// an interruption. An absent limit stays unchanged.
Status set_quota(BlockingClient& client, std::string_view path, std::optional<uint64_t> max_bytes,
                 std::optional<uint64_t> max_name_count);
Status remove_quota(BlockingClient& client, std::string_view path);
// Returns the quota of `path`, or of the nearest directory above it. Fails with ENODATA without
// one.
Result<Quota> get_quota(BlockingClient& client, std::string_view path);
Result<std::vector<Quota>> list_quotas(BlockingClient& client);

}  // namespace seamfs
