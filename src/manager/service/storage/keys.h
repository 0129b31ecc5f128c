#pragma once

#include <fmt/core.h>

#include <charconv>
#include <string>
#include <string_view>

#include "shared/common/types.h"
#include "shared/protocol/record_checksum.h"

// The keys of the metadata store. Identifiers are fixed-width, so keys sort numerically.
namespace seamfs::keys {

// Each format only adds keys and fields, so a manager migrates an earlier one by claiming a term.
// A manager of an earlier release can claim none afterwards (U1).
inline constexpr uint32_t kFormatVersion = 5;
inline constexpr const char* kHead = kHeadKey;

// A new leader loads all keys with this prefix.
inline constexpr std::string_view kState = "state/";
inline constexpr std::string_view kAuthorization = "state/authorization/";
inline constexpr std::string_view kChangingFile = "state/changing_file/";
inline constexpr std::string_view kGroup = "state/group/";
inline constexpr std::string_view kLossLimit = "state/loss/";
inline constexpr std::string_view kMissedTruncation = "state/missed_truncation/";
inline constexpr std::string_view kOpenTrash = "state/open_trash/";
inline constexpr std::string_view kOrphan = "state/orphan/";
inline constexpr std::string_view kProject = "state/project/";
inline constexpr std::string_view kReservation = "state/reservation/";
inline constexpr const char* kReservedSpace = "state/reserved_space";
inline constexpr std::string_view kResult = "state/result/";
inline constexpr std::string_view kSeal = "state/seal/";
inline constexpr std::string_view kServer = "state/server/";
inline constexpr std::string_view kSession = "state/session/";
inline constexpr std::string_view kSkippedRevisions = "state/skipped_revisions/";
inline constexpr std::string_view kSplit = "state/split/";
inline constexpr std::string_view kStripeSet = "state/stripe_set/";
inline constexpr std::string_view kTombstone = "state/tombstone/";
inline constexpr std::string_view kTruncation = "state/truncation/";

// These are read on demand.
inline constexpr std::string_view kAudit = "audit/";
inline constexpr std::string_view kEntry = "entry/";
inline constexpr std::string_view kInode = "inode/";
inline constexpr std::string_view kSessionHistory = "history/";
inline constexpr std::string_view kTrash = "trash/";
inline constexpr std::string_view kTrashNeighbors = "trash_neighbors/";

inline std::string make_key(std::string_view prefix, uint64_t id) {
  return fmt::format("{}{:016x}", prefix, id);
}

// Returns the identifier that follows `prefix` in `key`.
inline uint64_t parse_id(std::string_view prefix, std::string_view key) {
  uint64_t id = 0;
  std::from_chars(key.data() + prefix.size(), key.data() + key.size(), id, 16);
  return id;
}

inline std::string make_entry_key(InodeId directory, std::string_view name) {
  return make_key(kEntry, directory).append("/").append(name);
}

inline std::string make_authorization_key(std::string_view certificate_name) {
  return std::string(kAuthorization).append(certificate_name);
}

inline std::string make_result_key(SessionId session, uint64_t request_id) {
  return make_key(make_key(kResult, session) + "/", request_id);
}

// Returns the lowest key above all keys with `prefix`, which ends in a slash.
inline std::string make_prefix_end(std::string_view prefix) {
  std::string end(prefix);
  ++end.back();
  return end;
}

inline std::string make_successor(std::string key) { return key.append(1, '\0'); }

}  // namespace seamfs::keys
