#pragma once

#include <functional>

#include "tools/copy/transfer/destination.h"
#include "tools/copy/transfer/hard_links.h"

namespace seamfs::copy {

// Copies a file or a tree, once or in repeated rounds.
class TreeCopier {
 public:
  TreeCopier(Location source, Location destination, Context& context)
      : source_(std::move(source)), destination_(std::move(destination)), context_(context) {}

  // Copies all that has changed before the call. It reports a failed entry to the context's
  // progress and continues. Returns false if there was one.
  bool run_round();

 private:
  // What a follower remembers of a file between rounds.
  struct FileState {
    std::unique_ptr<Destination> destination;  // While the file changes.
    // Of a complete copy.
    std::string source_stamp;
    std::string token;
  };
  struct FileTask : PlannedFile {
    FileState state;
    bool needs_manifest = false;
    std::vector<Location> refused_links;  // Of `new_links`. They become separate copies.
  };

  // `needs_manifest` is true if the manifest of its directory names `source`.
  void add_entry(const Location& source, const Location& destination, const Attributes& attributes,
                 bool needs_manifest);
  Status add_directory(const Location& source, const Location& destination, bool needs_manifest);
  // True if the directory `source`, which has `inode_number`, is the destination under another
  // name.
  bool is_destination(const Location& source, uint64_t inode_number);
  void plan_links();
  void copy_files(const std::function<bool(const FileTask&)>& is_selected);
  static Status complete_file(FileTask& task, Destination& destination);
  Status copy_file(FileTask& task);
  Status follow_file(FileTask& task);
  Result<std::unique_ptr<Destination>> open_destination(const FileTask& task, SourceFile& source);

  Location source_;
  Location destination_;
  uint64_t destination_inode_number_ = 0;  // 0 until this round has found the destination.
  Context& context_;
  std::map<Path, FileState> states_;  // By source path, from the last round.
  // By source path: the directories that earlier rounds have copied, without their files'
  // attributes.
  std::map<Path, DirectoryManifest> copied_directories_;
  std::vector<FileTask> files_;
  std::vector<std::pair<Location, DirectoryManifest>> directories_;  // Children come first.
};

}  // namespace seamfs::copy
