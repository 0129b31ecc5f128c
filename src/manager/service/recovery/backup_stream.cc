#include "manager/service/recovery/backup_stream.h"

#include "manager/service/storage/keys.h"
#include "shared/cluster/checksummed_frame.h"

namespace seamfs {
namespace {

constexpr size_t kMaxWrittenBytesPerFrame = 2 * kMiB;

void add_record(std::string key, std::string value, wire::BackupPage& page) {
  wire::BackupPage::Record& record = *page.add_records();
  record.set_key(std::move(key));
  record.set_value(std::move(value));
}

}  // namespace

void BackupStream::read_frame(std::move_only_function<void(Frame)> handler) {
  auto handle_records =
      [this, handler = std::move(handler)](const std::vector<KeyValue>& records) mutable {
        handler(make_frame(records));
      };
  if (size_ != 0 && !scanner_.is_finished()) return scanner_.read_page(std::move(handle_records));
  // A frame without scanned keys needs a read too: its handler sees a committed state.
  state_.read_range({.begin = keys::kHead},
                    scope_.bind([handle_records = std::move(handle_records)](
                                    const RangePage& /*page*/) mutable { handle_records({}); }));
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
    page.set_is_consistent(scanner_.is_finished() && writes_->empty());
  }
  Frame frame{size_, encode_checksummed_frame(page), page.is_consistent(), state_.head.revision()};
  size_ += frame.bytes.size();
  return frame;
}

}  // namespace seamfs
