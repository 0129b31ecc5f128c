#pragma once

#include <map>
#include <memory>
#include <vector>

#include "client/filesystem/inode_reader.h"

namespace seamfs {

class Client;

// Removes the set-ID bits of open files before they are written.
class SetIdRemover {
 public:
  SetIdRemover(Runtime& runtime, Client& client, InodeCache& inodes, InodeReader& reader)
      : runtime_(runtime), client_(client), inodes_(inodes), reader_(reader) {}

  // As Client::remove_set_id_bits().
  void remove_bits(InodeId inode, Callback<void> callback);

 private:
  struct Removal {
    explicit Removal(Runtime& runtime) : timeout_timer(runtime) {}

    std::vector<Callback<void>> waiters;
    Timer timeout_timer;
  };

  void start_removal(InodeId inode);
  void resume_waiters(Removal& removal, const Status& status);

  Runtime& runtime_;
  Client& client_;
  InodeCache& inodes_;
  InodeReader& reader_;
  std::map<InodeId, Removal> removals_;
};

}  // namespace seamfs
