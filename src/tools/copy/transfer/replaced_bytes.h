#pragma once

#include <absl/time/time.h>

#include "tools/copy/stores/store.h"
#include "tools/copy/transfer/context.h"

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

 private:
  Location directory_;
};

// Durably stores `state` with the present time, unless the copy at `file` has one with `key`.
Status save_earlier_state(const Location& file, uint64_t key, EarlierState state);
// Excludes all that was kept so far from undo_replacements(), before another file gets the name.
Status disown_replaced_bytes(const Location& file);
// These two are for a cluster. The first renames all that was kept for `file` to replaced_TIME.
Status archive_replaced_bytes(const Location& file);
// Gives all that was kept for `file` to `link`, which takes over its copy. Can be repeated.
Status move_replaced_bytes(const Location& file, const Location& link);

// Returns `source`, the copy at `file`, up to the size in `attributes`, and with those.
std::unique_ptr<SourceFile> undo_growth(std::unique_ptr<SourceFile> source, const Location& file,
                                        const Attributes& attributes, Context& context);
// Returns `source`, the copy at `file`, with the bytes and attributes that were replaced from the
// context's undo_time on. Bytes that were added stay, except beyond an
// EarlierState::removed_offset.
Result<std::unique_ptr<SourceFile>> undo_replacements(std::unique_ptr<SourceFile> source,
                                                      const Location& file, Context& context);

}  // namespace seamfs::copy
