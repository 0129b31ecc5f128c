#pragma once

#include "manager/service/control_state.h"

namespace seamfs {

// Reads all records of a leader's store in key order, and has all their copies compared (M6).
class StoreScanner {
 public:
  using Handler = std::move_only_function<void(const std::vector<KeyValue>&)>;

  StoreScanner(ControlState& state, uint32_t keys_per_page)
      : state_(state), keys_per_page_(keys_per_page) {}

  // Requires that no transaction is in flight, no other page is pending and !is_finished().
  // `handler` runs after the open batch, unless this object has been destroyed.
  void read_page(Handler handler);
  [[nodiscard]] bool is_finished() const { return !next_key_; }

 private:
  [[nodiscard]] std::string choose_range_end() const;
  void advance_cursor(const RangePage& page, const std::string& end);

  ControlState& state_;
  const uint32_t keys_per_page_;
  uint32_t next_key_count_ = keys_per_page_;  // Lower after a page of large records.
  std::optional<std::string> next_key_ = std::string(1, '\0');
  size_t prefix_length_ = 0;  // Of next_key_, as far as the last page's keys shared it.
  CallbackScope scope_;
};

}  // namespace seamfs
