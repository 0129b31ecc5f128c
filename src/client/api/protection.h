#pragma once

#include "client/api/blocking_client.h"

// Protections, the trash and the audit log by path, for the C API and the command line.
namespace seamfs {

Status set_protected(BlockingClient& client, std::string_view path, bool is_protected);
// Also protects the file. set_protected() lifts both.
Status set_write_once(BlockingClient& client, std::string_view path);
Status set_sealed(BlockingClient& client, std::string_view path, bool is_sealed);
// Fails with ENODATA unless every byte of `range` has been written, by any node, and with EBUSY if
// the file exceeds `max_size` once all accepted writes are saved.
Status seal_if_complete(BlockingClient& client, std::string_view path, ByteRange range,
                        std::optional<uint64_t> max_size = std::nullopt);

enum class EventSource { kTrash, kAuditLog };
// Returns the first events after `previous_id`, or none at the end. A user other than root and an
// admin gets only the files that they deleted.
Result<std::vector<wire::AuditEvent>> list_events(BlockingClient& client, EventSource source,
                                                  uint64_t previous_id);
Status purge_file(BlockingClient& client, uint64_t id);

}  // namespace seamfs
