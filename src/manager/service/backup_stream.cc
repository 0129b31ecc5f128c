#include "manager/service/backup_stream.h"

#include <ranges>

#include "manager/service/keys.h"
#include "shared/cluster/checksummed_frame.h"

namespace seamfs {
namespace {

constexpr uint32_t kKeysPerFrame = 500;
constexpr uint64_t kIdsPerBlock = 1 << 17;
constexpr size_t kMaxWrittenBytesPerFrame = 2 * kMiB;
constexpr const char* kEndKey = "\xff";

void add_record(std::string key, std::string value, wire::BackupPage& page) {
  wire::BackupPage::Record& record = *page.add_records();
  record.set_key(std::move(key));
  record.set_value(std::move(value));
}

}  // namespace

void BackupStream::read_frame(std::move_only_function<void(Frame)> handler) {
  // A frame without scanned keys needs a read too: its handler sees a committed state.
  const bool is_scanning = size_ != 0 && next_key_;
  const RangeRead range = is_scanning ? RangeRead{*next_key_, choose_range_end(), kKeysPerFrame}
                                      : RangeRead{.begin = keys::kHead};
  auto handle_records = [this, is_scanning, end = range.end, handler = std::move(handler)](
                            const std::vector<KeyValue>& records) mutable {
    if (is_scanning) advance_scan(records, end);
    if (records.empty() && next_key_) return read_frame(std::move(handler));
    handler(make_frame(records));
  };
  state_.read_range(range, lifetime_.guard(std::move(handle_records)));
}

// etcd visits every key of a range, whatever the limit, and the leader commits nothing meanwhile.
// So a range ends with the prefix that the last page's keys shared, and with its block of IDs.
std::string BackupStream::choose_range_end() const {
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

void BackupStream::advance_scan(const std::vector<KeyValue>& records, const std::string& end) {
  if (records.size() == kKeysPerFrame) {
    const std::string& first = records.front().key;
    next_key_ = keys::make_successor(records.back().key);
    prefix_length_ = std::ranges::mismatch(first, *next_key_).in1 - first.begin();
  } else if (end == kEndKey) {
    next_key_.reset();
  } else {
    next_key_ = end;
    prefix_length_ -= std::min<size_t>(prefix_length_, 1);
  }
}

BackupStream::Frame BackupStream::make_frame(const std::vector<KeyValue>& scanned_records) {
  wire::BackupPage page;
  page.set_offset(size_);
  page.set_head(state_.head.SerializeAsString());
  // The first frame has only the head, so that a server can describe its backup cheaply.
  if (size_ != 0) {
    for (const auto& [key, value] : scanned_records) {
      if (key != keys::kHead) add_record(key, value, page);
    }
    for (size_t byte_count = 0; !writes_->empty() && byte_count < kMaxWrittenBytesPerFrame;) {
      auto write = writes_->extract(writes_->begin());
      byte_count += write.key().size() + write.mapped().size();
      add_record(std::move(write.key()), std::move(write.mapped()), page);
    }
    page.set_is_consistent(!next_key_ && writes_->empty());
  }
  Frame frame{size_, encode_checksummed_frame(page), page.is_consistent(), state_.head.revision()};
  size_ += frame.bytes.size();
  return frame;
}

}  // namespace seamfs
