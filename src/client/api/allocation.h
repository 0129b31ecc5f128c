#pragma once

#include <string_view>
#include <vector>

#include "client/api/blocking_client.h"

// Space reservations (docs/capacity.md), for the mount, the C API and the command line.
namespace seamfs {

// As fallocate(). Fails with ENOSPC, and changes nothing, if the range cannot be reserved.
Status allocate_range(BlockingClient& client, const CallingProcess& process, HandleId handle,
                      uint64_t offset, uint64_t length, bool keeps_size);
// Reserves the first `byte_count` bytes of the file, which it creates if necessary. The size stays,
// and truncations leave the reservation.
Status reserve_space(BlockingClient& client, std::string_view path, uint64_t byte_count);
Status unreserve_space(BlockingClient& client, std::string_view path);
// Returns the reserved bytes that the file has not written yet.
Result<uint64_t> get_reservation(BlockingClient& client, std::string_view path);
Result<std::vector<wire::NamespaceReply::Reservation>> list_reservations(BlockingClient& client);

}  // namespace seamfs
