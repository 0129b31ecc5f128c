#pragma once

#include <string>
#include <vector>

#include "shared/common/result.h"

namespace seamfs {

inline constexpr size_t kMaxTransactionOperations = 32768;  // Puts, deletes and reads together.
inline constexpr size_t kMaxTransactionBytes = size_t{8} << 20;  // Of keys and values.

struct KeyValue {
  std::string key;
  std::string value;

  bool operator==(const KeyValue&) const = default;
};

// The first `max_count` keys of [begin, end) in byte order, or only `begin` if `end` is empty.
struct RangeRead {
  std::string begin;
  std::string end;
  uint32_t max_count = 1;
  bool checks_all_copies = false;  // Otherwise two are compared.
};

// One atomic step: if `guard` holds, the puts and deletes are applied; then, in either case,
// the reads are performed. A key occurs at most once in `puts` and `deletes`.
struct Transaction {
  KeyValue guard;  // Holds if the key has this value. An empty value stands for an absent key.
  std::vector<KeyValue> puts;
  std::vector<std::string> deletes;
  std::vector<RangeRead> reads;

  [[nodiscard]] bool is_read_only() const { return puts.empty() && deletes.empty(); }
};

using ReadResults = std::vector<std::vector<KeyValue>>;  // One element per RangeRead.

// The replicated key-value store that holds all state of the manager.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  // Requires the runtime lock. Calls `callback` under that lock within a bounded time, never
  // from within this call. Writing transactions are linearizable and durable. A read-only one
  // may return an older consistent state. After an error the outcome is unknown: the
  // transaction may have been applied, may be applied at any later time, or never.
  // If the last read is that of the head, and finds the head that the transaction writes, if any,
  // then two copies agree on the other results. A corrupt record has no intact copy in reach (M6).
  virtual void execute(Transaction transaction, Callback<ReadResults> callback) = 0;
};

}  // namespace seamfs
