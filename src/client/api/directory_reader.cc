#include "client/api/directory_reader.h"

namespace seamfs {

Result<const wire::NamespaceReply::Entry*> DirectoryReader::get_entry(uint64_t index) {
  // A reader of the kernel's buffer may step back a little, so the previous page is kept too.
  constexpr size_t kKeptEntryCount = 1000;
  if (index < page_index_) rewind();
  auto& entries = page_.entries;
  while (index >= page_index_ + entries.size()) {
    if (!page_.has_more_entries) return nullptr;
    const std::string previous_name = entries.empty() ? "" : entries.back().name();
    auto next_page = client_.call(&Client::read_directory, directory_, previous_name);
    SEAMFS_RETURN_IF_ERROR(next_page);
    const size_t dropped_count = entries.size() - std::min(entries.size(), kKeptEntryCount);
    entries.erase(entries.begin(), entries.begin() + dropped_count);
    page_index_ += dropped_count;
    std::ranges::move(next_page->entries, std::back_inserter(entries));
    page_.has_more_entries = next_page->has_more_entries;
  }
  return &entries[index - page_index_];
}

void DirectoryReader::rewind() {
  page_ = {.has_more_entries = true};
  page_index_ = 0;
}

}  // namespace seamfs
