#include "client/api/directory_reader.h"

namespace seamfs {

Result<const wire::NamespaceReply::Entry*> DirectoryReader::get_entry(uint64_t index) {
  auto& entries = page_.entries;
  while (index >= entries.size()) {
    if (!page_.has_more_entries) return nullptr;
    const std::string previous_name = entries.empty() ? "" : entries.back().name();
    auto next_page = client_.call(&Client::read_directory, directory_, previous_name);
    SEAMFS_RETURN_IF_ERROR(next_page);
    std::ranges::move(next_page->entries, std::back_inserter(entries));
    page_.has_more_entries = next_page->has_more_entries;
  }
  return &entries[index];
}

void DirectoryReader::rewind() { page_ = {.has_more_entries = true}; }

}  // namespace seamfs
