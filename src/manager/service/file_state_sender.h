#pragma once

#include <map>
#include <vector>

#include "manager/service/connection_table.h"
#include "shared/cluster/file_state_table.h"

namespace seamfs {

// Brings the FileStateTable of a server that has yet to get its snapshot up to date (M13). It sends
// the sections that differ, at the pace of the connection, and every change of a file meanwhile.
class FileStateSender {
 public:
  FileStateSender(ConnectionTable& connections, const FileStateTable& files)
      : connections_(connections), files_(files) {}

  // `digests` describe the server's table. Does nothing if the connection has a transfer.
  void start_transfer(ConnectionId connection, const SectionDigests& digests);
  [[nodiscard]] size_t estimate_unsent_bytes(ConnectionId connection) const;
  // Sends about `max_sent_bytes` at most, of the transfers that have more than `max_unsent_bytes`
  // left.
  void advance_transfers(size_t max_unsent_bytes, size_t max_sent_bytes);
  // Called with each committed update.
  void forward_changes(const wire::MapUpdate& update);
  // Sends the rest. The table has no uncommitted change, and the snapshot follows.
  void finish_transfer(ConnectionId connection);

 private:
  // Returns the bytes sent.
  size_t send_sections(ConnectionId connection);
  void send_changes(ConnectionId connection, wire::MapUpdate changes);

  ConnectionTable& connections_;
  const FileStateTable& files_;
  std::map<ConnectionId, std::vector<uint32_t>> unsent_sections_;
};

}  // namespace seamfs
