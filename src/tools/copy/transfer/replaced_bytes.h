#pragma once

#include <absl/time/time.h>

#include "tools/copy/stores/store.h"

// The bytes of a copy that a truncate or an overwrite at the source has replaced.
namespace seamfs::copy {

// Accepts RFC 3339, and the form that the directories of replaced bytes have.
Result<absl::Time> parse_time(const std::string& text);

// Keeps the bytes that one pass replaces. Thread-safe.
class ReplacedBytesWriter {
 public:
  // `size` is that of the copy at `file` before the pass.
  ReplacedBytesWriter(const Location& file, uint64_t size);

  // Durably stores `ranges` of `piece`, and returns their size.
  [[nodiscard]] Result<uint64_t> save_ranges(const Piece& piece, const RangeSet& ranges) const;
  // Durably records the size, which a truncate that removes only holes would lose.
  [[nodiscard]] Status save_size() const;

 private:
  [[nodiscard]] Status save_bytes(uint64_t offset, std::string_view bytes) const;

  Location directory_;
};

// Returns `source`, the copy at `file`, with the bytes that were replaced from `time` on.
Result<std::unique_ptr<SourceFile>> undo_replacements(std::unique_ptr<SourceFile> source,
                                                      const Location& file, absl::Time time);

}  // namespace seamfs::copy
