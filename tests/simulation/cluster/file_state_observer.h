#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "shared/cluster/file_state_table.h"

namespace seamfs::simulation {

// Derives the FileStateTable that belongs to a snapshot from the messages that precede it.
class FileStateObserver {
 public:
  using Link = std::pair<std::string, std::string>;  // A manager and a server.

  void record_table(const FileStateTable& files) { tables_.try_emplace(files.get_digest(), files); }
  void record_staged_files(const Link& link, const wire::MapUpdate& changes) {
    staged_changes_[link].push_back(changes);
  }

  // The server has offered one of the known tables, unless an earlier transfer was interrupted.
  std::optional<FileStateTable> take_snapshot_files(const Link& link, uint64_t digest) {
    const std::vector<wire::MapUpdate> staged_changes = std::exchange(staged_changes_[link], {});
    if (tables_.contains(digest)) return tables_.at(digest);
    for (const auto& [known_digest, known_files] : tables_) {
      FileStateTable files = known_files;
      for (const wire::MapUpdate& changes : staged_changes) files.apply_update(changes);
      if (files.get_digest() == digest) return tables_[digest] = files;
    }
    return std::nullopt;
  }

 private:
  std::map<uint64_t, FileStateTable> tables_{{0, {}}};  // By digest.
  std::map<Link, std::vector<wire::MapUpdate>> staged_changes_;
};

}  // namespace seamfs::simulation
