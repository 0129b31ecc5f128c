#include "manager/service/file_state_sender.h"

#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

constexpr size_t kMessageBytes = 256 * kKiB;
constexpr size_t kMaxQueuedBytes = 2 * kMiB;

}  // namespace

void FileStateSender::start_transfer(ConnectionId connection, const SectionDigests& digests) {
  if (unsent_sections_.contains(connection)) return;
  unsent_sections_[connection] = files_.list_differing_sections(digests);
}

size_t FileStateSender::estimate_unsent_bytes(ConnectionId connection) const {
  const auto transfer = unsent_sections_.find(connection);
  if (transfer == unsent_sections_.end()) return 0;
  size_t byte_count = 0;
  for (const uint32_t index : transfer->second) byte_count += files_.estimate_section_bytes(index);
  return byte_count;
}

// A section may include changes of the open batch. Applying them again does no harm.
void FileStateSender::advance_transfers(size_t max_unsent_bytes, size_t max_sent_bytes) {
  std::erase_if(unsent_sections_,
                [this](const auto& entry) { return !connections_.is_open(entry.first); });
  size_t sent_bytes = 0;
  for (const auto& [connection, sections] : unsent_sections_) {
    while (sent_bytes < max_sent_bytes && estimate_unsent_bytes(connection) > max_unsent_bytes &&
           connections_.get_queued_bytes(connection) < kMaxQueuedBytes) {
      SEAMFS_COVER("manager.file_state_sent_ahead");
      sent_bytes += send_sections(connection);
    }
  }
}

void FileStateSender::forward_changes(const wire::MapUpdate& update) {
  if (unsent_sections_.empty() || !has_file_changes(update) || !SEAMFS_RULE("M13")) return;
  const wire::MapUpdate changes = copy_file_changes(update);
  for (const auto& [connection, sections] : unsent_sections_) send_changes(connection, changes);
}

void FileStateSender::finish_transfer(ConnectionId connection) {
  while (!unsent_sections_[connection].empty()) send_sections(connection);
  unsent_sections_.erase(connection);
}

size_t FileStateSender::send_sections(ConnectionId connection) {
  wire::MapUpdate changes;
  size_t byte_count = 0;
  for (auto& sections = unsent_sections_.at(connection);
       !sections.empty() && byte_count < kMessageBytes; sections.pop_back()) {
    *changes.add_file_sections() = files_.encode_section(sections.back());
    byte_count += files_.estimate_section_bytes(sections.back());
  }
  send_changes(connection, std::move(changes));
  return byte_count;
}

void FileStateSender::send_changes(ConnectionId connection, wire::MapUpdate changes) {
  wire::ManagerResponse response;
  *response.mutable_staged_files() = std::move(changes);
  connections_.send(connection, std::move(response));
}

}  // namespace seamfs
