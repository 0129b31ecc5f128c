#pragma once

#include <map>
#include <set>

#include "simulation/cluster/scripted_file.h"

namespace seamfs::simulation {

// Changes files through client 0, one call at a time, and checks them after a loss of metadata.
class SavedFiles {
 public:
  struct Losses {
    std::set<GroupId> groups;
    std::set<GroupId> salvaged_groups;  // Those of `groups` whose data a salvage has returned.
  };

  explicit SavedFiles(SimulatedCluster& cluster) : cluster_(cluster) {}

  Status connect_client();
  // Creates, writes, truncates or unlinks a random file.
  Status change_file();
  // Each file must be whole. Only an unlinked one may be absent. Moves files out of lost+found.
  // EIO is accepted for a record in a lost group that is not salvaged, and for the truncated
  // records of a file with any lost group. So it is for that file's size before a salvage. After
  // one, the size may omit the records of groups that have no data.
  Status check_files(const Losses& losses = {});

 private:
  struct File {
    std::string name;
    InodeId inode = 0;
    std::map<uint64_t, std::string> records;  // By offset. Zeros once truncated.
    uint64_t size = 0;
    bool is_unlinked = false;
  };

  Status save_record(ScriptedFile& handle, File& file);
  Status truncate_file(ScriptedFile& handle, File& file);
  Result<wire::Inode> look_up(InodeId parent, const std::string& name);
  void restore_name(const File& file, const std::string& found_name);
  Status check_file(File& file, const Losses& losses);

  SimulatedCluster& cluster_;
  Random& random_ = cluster_.get_random();
  std::vector<File> files_;
  std::set<InodeId> inodes_;
  std::set<SessionId> sessions_;
};

}  // namespace seamfs::simulation
