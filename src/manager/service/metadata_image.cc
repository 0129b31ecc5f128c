#include "manager/service/metadata_image.h"

#include "shared/cluster/checksummed_frame.h"

namespace seamfs {

Result<MetadataImage> decode_backup(std::string_view bytes) {
  wire::BackupPage page;
  size_t valid_size = 0;
  size_t consistent_size = 0;
  for (std::string_view rest = bytes;
       decode_checksummed_frame(rest, page) && page.offset() == valid_size;) {
    valid_size = bytes.size() - rest.size();
    if (page.is_consistent()) consistent_size = valid_size;
  }

  MetadataImage image;
  std::string head;
  for (std::string_view rest = bytes.substr(0, consistent_size);
       decode_checksummed_frame(rest, page);) {
    head = page.head();
    for (wire::BackupPage::Record& record : *page.mutable_records()) {
      if (record.value().empty()) {
        image.records.erase(record.key());
      } else {
        image.records[record.key()] = std::move(*record.mutable_value());
      }
    }
  }
  if (head.empty() || !image.head.ParseFromString(head)) {
    return make_error(EBADMSG, "not a metadata backup, or incomplete or corrupt at offset={}",
                      valid_size);
  }
  if (image.head.format_version() > keys::kFormatVersion) {
    return make_error(EPROTO, "the backup has format_version={}, this program supports up to {}",
                      image.head.format_version(), keys::kFormatVersion);
  }
  return image;
}

}  // namespace seamfs
