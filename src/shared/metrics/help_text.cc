#include "shared/metrics/help_text.h"

#include <utility>

namespace seamfs {
namespace {

constexpr std::pair<std::string_view, std::string_view> kHelpTexts[] = {
    {"certificate_expiry_time_seconds",
     "Time since 1970 at which this node's certificate expires."},
    {"copy_lag_seconds", "Age of the newest state of the source that the copy has in full."},
    {"copy_pending_bytes", "Upper bound of the bytes that the present round has yet to read."},
    {"copy_sent_bytes_total", "File bytes written to the copy."},
    {"copy_replaced_bytes_total", "Bytes that the copy kept when the source replaced them."},
    {"copy_failures_total", "Failed attempts to copy an entry or to connect."},
    {"capacity_bytes", "Size of the disk, or its configured limit."},
    {"free_bytes", "Unused bytes, including reserves."},
    {"stored_bytes", "Live bytes of replicas and fragments."},
    {"available_bytes", "Bytes that are left for clients' writes."},
    {"saved_bytes_total", "File bytes whose commit was acknowledged."},
    {"flushes_total", "Commits as a primary."},
    {"flush_microseconds_total", "Sum of the commits' latencies."},
    {"read_bytes_total", "File bytes that reads returned."},
    {"reads_total", "Reads as a primary."},
    {"lease_requests_total", "Requests for a lease."},
    {"revokes_total", "Requests to release a lease."},
    {"callbacks_total", "Requests to flush for a reader."},
    {"resync_bytes_total", "Bytes copied to replicas that were behind."},
    {"resync_pending_chunks", "Chunks that are queued for such a copy."},
    {"scrubbed_bytes_total", "Bytes that scrubs verified."},
    {"corrupt_chunks_total", "Chunks that were found corrupt."},
    {"repaired_chunks_total", "Corrupt chunks that were repaired."},
    {"compacted_bytes_total", "Bytes that compaction moved."},
    {"client_connections", "Open connections of clients."},
    {"inactive_groups", "Groups that this primary does not serve yet."},
    {"scrubs_running", "Scrubs in progress."},
    {"serving_groups", "Groups that this primary serves."},
    {"stored_groups", "Groups of which the disk has a copy."},
    {"damaged_segments", "Segment files with missing or corrupt bytes that await repair."},
    {"disk_writes_total", "Writes to the log."},
    {"disk_written_bytes_total", "Bytes written to the log."},
    {"disk_write_microseconds_total", "Sum of the log writes' latencies."},
    {"disk_busy_microseconds_total", "Time with at least one log write in progress."},
    {"demoted_for_disk", "Disks that are demoted because they are slow."},
    {"demoted_for_link", "Disks that are demoted because their link is slow."},
    {"demoted_for_cpu", "Disks that are demoted because their server's CPU is slow."},
    {"rebuilt_fragments_total", "Fragments that repair or balancing wrote."},
    {"rebuilt_fragment_bytes_total", "Bytes that repair or balancing wrote."},
    {"wrong_fragments_total", "Intact fragments that disagreed with their stripe."},
    {"corrupt_fragments", "Corrupt fragments that await repair."},
    {"ready_for_maintenance", "1 in maintenance, once no incomplete stripe relies on this disk."},
    {"incomplete_stripes", "Stripes that await repair, in the sets that this disk coordinates."},
    {"lost_stripes", "Stripes with too few fragments, in the sets that this disk coordinates."},
    {"checked_stripes_total", "Stripes that were checked for dead bytes."},
    {"collected_stripes_total", "Dead stripes that were deleted."},
    {"collected_stripe_bytes_total", "Data bytes of deleted stripes."},
    {"rewritten_stripe_bytes_total", "Live bytes that were moved to new stripes."},
    {"retained_stripes_total", "Checks that kept a stripe because a missing disk may refer to it."},
    {"fragment_writes_total", "Fragments that were received."},
    {"fragment_written_bytes_total", "Bytes of received fragments."},
    {"fragment_reads_total", "Reads of fragments."},
    {"fragment_read_bytes_total", "Bytes read from fragments."},
    {"is_failed", "1 if the server has stopped using the disk."},
    {"is_leader", "1 on the leading manager."},
    {"term", "Term of the leader."},
    {"sessions", "Open client sessions."},
    {"writers", "Open handles that have written."},
    {"stalled_writers", "Writers of a survey that are dead, stopped or behind."},
    {"stalled_writer", "1 for each of the first 100 such writers."},
    {"requests_total", "Requests to the manager."},
    {"transactions_total", "Transactions in etcd."},
    {"expired_sessions_total", "Sessions that expired or were evicted."},
    {"server_failures_total", "Times that a disk was marked down."},
    {"degraded_groups", "Groups with replicas in fewer than three failure domains."},
    {"demotions_total", "Times that a disk was demoted."},
    {"degraded_stripe_sets", "Stripe sets that may lack fragments."},
    {"backup_age_seconds", "Age of the metadata backup; 0 while it has every change."},
    {"backup_copies", "Servers that have the metadata backup."},
    {"reserved_bytes", "File bytes that are reserved and not written yet."},
    {"etcd_database_bytes", "Size of etcd's database file."},
    {"etcd_used_bytes", "Used part of etcd's database file."},
    {"etcd_quota_bytes", "Limit of the used bytes in etcd's database."},
    {"written_bytes_total", "Bytes that write calls accepted."},
    {"cache_hit_bytes_total", "Bytes that reads found in the cache."},
    {"flush_requests_total", "Flushes of a chunk."},
    {"lease_round_trips_total", "Round trips for write leases."},
    {"lease_waits_total", "Writes that waited for a lease."},
    {"cached_bytes", "Memory that the cache uses."},
    {"dirty_bytes", "Accepted bytes that are not saved yet."},
    {"phase_seconds", "Latency of each phase of an fsync or a read."},
};

}  // namespace

std::string get_help_text(std::string_view metric_name) {
  for (const std::string_view prefix : {"seamfs_", "server_", "disk_", "manager_", "client_"}) {
    if (!metric_name.starts_with(prefix)) continue;
    metric_name.remove_prefix(prefix.size());
    if (prefix != "seamfs_") break;
  }
  for (const auto& [name, text] : kHelpTexts) {
    if (name == metric_name) return std::string(text);
  }
  return {};
}

}  // namespace seamfs
