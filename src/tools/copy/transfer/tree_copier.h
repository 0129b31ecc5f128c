#pragma once

#include "tools/copy/transfer/recent_changes.h"
#include "tools/copy/transfer/retained_entries.h"
#include "tools/copy/transfer/source_directory.h"

namespace seamfs::copy {

// Copies a file or a tree. It reports a failed entry to the context's progress and continues.
class TreeCopier {
 public:
  TreeCopier(Location source, Location destination, Context& context)
      : source_(std::move(source)),
        destination_(std::move(destination)),
        context_(context),
        recent_context_(context.options, context.limiter, context.progress) {}

  // Runs a follower's round, which copies all that has changed before the call. Returns false if an
  // entry has failed.
  bool run_round();
  // Trusts no earlier round. Returns true only if the destination holds every entry of one state of
  // the source's directories, and has no unfinished copy.
  bool run_to_completion();

 private:
  bool copy_tree();
  // `needs_manifest` is true if the manifest of its directory names `source`.
  void add_entry(const Location& source, const Location& destination, const Attributes& attributes,
                 const std::string& stamp, bool needs_manifest);
  Status add_directory(const Location& source, const Location& destination, bool needs_manifest);
  // True if the directory `source`, which has `inode_number`, is the destination under another
  // name.
  bool is_destination(const Location& source, uint64_t inode_number);
  void plan_links();
  void copy_files(const std::function<bool(const FileTask&)>& is_selected);
  void run_task(FileTask& task);
  // Retries the files whose names hold the copy of another file, if the tree keeps that elsewhere.
  void replace_moved_files();
  // Checks some of the copies that the follower regards as current, and forgets all if one is not.
  void probe_copies();
  void forget_copies();
  // Returns a directory of the source that has changed since this round has listed it.
  std::optional<Location> find_changed_directory();

  Location source_;
  Location destination_;
  uint64_t destination_inode_number_ = 0;  // 0 until this round has found the destination.
  Context& context_;
  Context recent_context_;      // With buffers that a backlog does not hold.
  bool is_completing_ = false;  // In run_to_completion().
  FileStates states_;
  Path last_probed_path_;
  bool has_last_round_succeeded_ = false;
  // By source path: the directories that earlier rounds have copied, without their files'
  // attributes.
  std::map<Path, DirectoryManifest> copied_directories_;
  std::set<Path> salvaged_directories_;

  // Of the current round.
  std::vector<FileTask> files_;
  std::vector<std::pair<Location, DirectoryManifest>> directories_;  // Children come first.
  std::vector<ListedDirectory> listed_directories_;
  std::vector<RetainedEntry> retained_entries_;
  bool has_vanished_entry_ = false;
  bool has_new_copy_ = false;
};

}  // namespace seamfs::copy
