#include "manager/service/storage/store_scanner.h"

#include <ranges>

#include "manager/service/storage/keys.h"

namespace seamfs {
namespace {

constexpr const char* kEndKey = "\xff";
// A page must fit into a transaction and into a frame of the backup.
constexpr size_t kMaxPageBytes = 2 * kMiB;

// Inodes with many names or extended attributes are much larger than the other records.
RangePage limit_page_bytes(const RangePage& page) {
  RangePage limited{.next_key = page.next_key};
  size_t byte_count = 0;
  for (const KeyValue& record : page.records) {
    if (byte_count >= kMaxPageBytes) {
      limited.next_key = keys::make_successor(limited.records.back().key);
      break;
    }
    byte_count += record.key.size() + record.value.size();
    limited.records.push_back(record);
  }
  return limited;
}

}  // namespace

void StoreScanner::read_page(Handler handler) {
  const RangeRead range{*next_key_, choose_range_end(), next_key_count_,
                        /*checks_all_copies=*/true};
  auto handle_page = [this, end = range.end,
                      handler = std::move(handler)](const RangePage& full_page) mutable {
    const RangePage page = limit_page_bytes(full_page);
    const bool is_limited = page.records.size() < full_page.records.size();
    next_key_count_ = is_limited ? static_cast<uint32_t>(page.records.size())
                                 : std::min(2 * next_key_count_, keys_per_page_);
    advance_cursor(page, end);
    if (page.records.empty() && next_key_) return read_page(std::move(handler));
    handler(page.records);
  };
  state_.read_range(range, scope_.bind(std::move(handle_page)));
}

// A store has no split keys before its migration. A range then ends with the prefix that the last
// page's keys shared, and with its block of IDs.
std::string StoreScanner::choose_range_end() const {
  if (state_.head.checksum_state() == metadata::Head::ALL_RECORDS) return kEndKey;
  constexpr uint64_t kIdsPerBlock = 1 << 17;
  std::string end = next_key_->substr(0, prefix_length_);
  while (end.ends_with('\xff')) end.pop_back();
  end = end.empty() ? kEndKey : keys::make_prefix_end(end);
  for (const auto& [prefix, last_id] :
       {std::pair(keys::kEntry, state_.head.last_inode()),
        std::pair(keys::kInode, state_.head.last_inode()),
        std::pair(keys::kSessionHistory, state_.head.last_session())}) {
    const auto make_block_key = [prefix = prefix](uint64_t block) {
      return keys::make_key(prefix, block * kIdsPerBlock);
    };
    const auto blocks = std::views::iota(uint64_t{1}, last_id / kIdsPerBlock + 1);
    const auto block = std::ranges::upper_bound(blocks, *next_key_, {}, make_block_key);
    if (block != blocks.end()) end = std::min(end, make_block_key(*block));
  }
  return end;
}

void StoreScanner::advance_cursor(const RangePage& page, const std::string& end) {
  if (page.next_key) {
    next_key_ = page.next_key;
    if (page.records.empty()) return;
    const std::string& first = page.records.front().key;
    prefix_length_ = std::ranges::mismatch(first, *next_key_).in1 - first.begin();
  } else if (end == kEndKey) {
    next_key_.reset();
  } else {
    next_key_ = end;
    prefix_length_ -= std::min<size_t>(prefix_length_, 1);
  }
}

}  // namespace seamfs
