#include "manager/service/backup_stream.h"

#include "manager/service/keys.h"
#include "shared/cluster/checksummed_frame.h"

namespace seamfs {
namespace {

constexpr uint32_t kKeysPerFrame = 500;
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
  state_.read_range(
      is_scanning ? RangeRead{*next_key_, kEndKey, kKeysPerFrame} : RangeRead{.begin = keys::kHead},
      lifetime_.guard(
          [this, handler = std::move(handler)](const std::vector<KeyValue>& records) mutable {
            handler(make_frame(records));
          }));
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
    next_key_.reset();
    if (scanned_records.size() == kKeysPerFrame) {
      next_key_ = keys::make_successor(scanned_records.back().key);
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
