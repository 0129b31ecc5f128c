#pragma once

#include "server/replication/peers/accepted_connections.h"
#include "server/replication/peers/group_channels.h"
#include "server/replication/peers/peer_monitor.h"
#include "server/replication/repair/chunk_repairer.h"
#include "server/replication/replicator.h"

namespace seamfs::replication {

class ResyncScheduler;

// What the groups of one target share.
struct ReplicationContext : Replicator::Dependencies {
  MemberId self;
  AcceptedConnections& accepted_connections;
  PeerMonitor& monitor;
  GroupChannels& channels;
  ChunkRepairer& repairer;
  ResyncScheduler& resync_scheduler;
  uint64_t uncommitted_bytes = 0;
  uint64_t retained_bytes = 0;  // GroupLog::get_retained_bytes() of the groups that it leads.
  uint64_t resync_bytes_total = 0;
};

}  // namespace seamfs::replication
