#include "manager/service/recovery/metadata_image.h"

#include "shared/cluster/checksummed_frame.h"

namespace seamfs {

void BackupDecoder::append_bytes(std::string_view bytes) {
  undecoded_bytes_ += bytes;
  const uint64_t end_offset = get_offset();
  std::string_view rest = undecoded_bytes_;
  for (wire::BackupPage page;
       decode_checksummed_frame(rest, page) && page.offset() == decoded_size_;) {
    decoded_size_ = end_offset - rest.size();
    if (page.is_consistent()) {
      consistent_size_ = decoded_size_;
      head_ = page.head();
    }
    unapplied_pages_.push_back(std::exchange(page, {}));
    if (consistent_size_ != 0 && consistent_size_ != decoded_size_) continue;
    for (wire::BackupPage& applied_page : std::exchange(unapplied_pages_, {})) {
      for (wire::BackupPage::Record& record : *applied_page.mutable_records()) {
        if (record.value().empty()) {
          records_.erase(record.key());
        } else {
          records_[record.key()] = std::move(*record.mutable_value());
        }
      }
    }
  }
  undecoded_bytes_.erase(0, undecoded_bytes_.size() - (end_offset - decoded_size_));
}

Result<MetadataImage> BackupDecoder::take_image() {
  BackupDecoder decoded = std::exchange(*this, {});
  MetadataImage image{.records = std::move(decoded.records_)};
  if (decoded.head_.empty() || !image.head.ParseFromString(decoded.head_)) {
    return make_error(EBADMSG, "not a metadata backup, or incomplete or corrupt at offset={}",
                      decoded.decoded_size_);
  }
  if (image.head.format_version() > keys::kFormatVersion) {
    return make_error(EPROTO, "the backup has format_version={}, this program supports up to {}",
                      image.head.format_version(), keys::kFormatVersion);
  }
  return image;
}

}  // namespace seamfs
