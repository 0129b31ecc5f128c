#pragma once

#include <optional>
#include <set>
#include <span>

#include "manager/service/storage/metadata_store.h"

// Compares what etcd's members return for one state of the store (M6). etcd has no checksum for
// the records in its database, and a member answers from its own.
namespace seamfs {

// One member's copy of a record.
struct RecordCopy {
  std::string value;  // Empty if the key is absent.
  int64_t etcd_revision = 0;
};

// Returns reads that give `results` again. etcd visits every key of a range, whatever the limit,
// so they end at the last record of each full result.
std::vector<RangeRead> narrow_reads(std::vector<RangeRead> reads, const ReadResults& results);
std::set<std::string> list_corrupt_keys(const ReadResults& results);
std::set<std::string> list_differing_keys(const ReadResults& left, const ReadResults& right);

// Returns the value that all members should have, or nothing if `copies` do not determine it.
std::optional<std::string> choose_intact_value(std::string_view key,
                                               std::span<const RecordCopy> copies,
                                               size_t member_count);

}  // namespace seamfs
