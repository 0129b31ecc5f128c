#include "tools/admin/status_report.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "shared/common/escape.h"
#include "shared/common/format_count.h"
#include "shared/metrics/exporter.h"
#include "tools/admin/health.h"
#include "tools/admin/message_groups.h"
#include "tools/command/json_output.h"
#include "tools/command/text_output.h"

namespace seamfs {
namespace {

using Json = nlohmann::ordered_json;
using Statistics = wire::TargetStatistics;

// With these, the text fits one screen.
constexpr size_t kMaxMessageCount = 12;
constexpr int kMaxAffectedFileCount = 5;
constexpr int kMaxTableLineCount = 17;

double to_gigabytes(uint64_t byte_count) { return static_cast<double>(byte_count) / 1e9; }

std::string dump_json(const Json& json) { return format_json(json, 2) + "\n"; }

Json convert_statistics(const google::protobuf::Message& statistics) {
  Json json;
  for (const Metric& metric : list_metrics("", statistics)) json[metric.name] = metric.value;
  return json;
}

std::string format_affected_files(const wire::ClusterStatus& status, bool shows_all) {
  const int max_line_count = shows_all ? status.affected_files_size() : kMaxAffectedFileCount;
  std::string text;
  for (int index = 0; index < std::min(status.affected_files_size(), max_line_count); ++index) {
    text += fmt::format("Affected file: {}\n", quote_bytes(status.affected_files(index)));
  }
  if (status.affected_files_size() > max_line_count || status.has_more_affected_files()) {
    text +=
        "The list of affected files is incomplete; --all shows up to 1000, and `seamfs holes` "
        "checks any file.\n";
  }
  return text;
}

std::string format_summary(const wire::ClusterStatus& status, const Health& health,
                           bool shows_all = false) {
  std::string text = fmt::format(
      "{}: {} of {} groups fully replicated, {} moving; {}; manager-{} leads\n",
      !health.needs_attention() ? "Healthy" : (health.is_serving ? "Degraded" : "Unavailable"),
      health.group_count - health.degraded_group_count, health.group_count,
      health.moving_group_count, format_count(status.manager_statistics().sessions(), "client"),
      status.leader_index());
  shows_all |=
      health.problems.size() + health.warnings.size() + health.notes.size() <= kMaxMessageCount;
  size_t line_count = 0;
  for (const auto& [label, messages] :
       {std::pair("Problem", &health.problems), std::pair("Warning", &health.warnings),
        std::pair("Note", &health.notes)}) {
    const std::vector<std::string> lines = shows_all ? *messages : group_messages(*messages);
    const size_t shown_count =
        shows_all
            ? lines.size()
            : std::min(lines.size(), kMaxMessageCount - std::min(line_count, kMaxMessageCount - 1));
    for (size_t index = 0; index < shown_count; ++index) {
      text += fmt::format("{}: {}\n", label, escape_message(lines[index]));
    }
    if (shown_count < lines.size()) {
      text += fmt::format("{}: {} more; `seamfs status --all` lists them.\n", label,
                          lines.size() - shown_count);
    }
    line_count += shown_count;
  }
  return text;
}

// The increase of the counters over one interval, for one server or for all.
struct Increase {
  double saved_bytes = 0;
  double read_bytes = 0;
  double flushes = 0;
  double flush_microseconds = 0;
  double lease_requests = 0;
  double revokes = 0;
  double resync_bytes = 0;
  uint64_t resync_pending_chunks = 0;

  void add_disk(const Statistics& previous, const Statistics& current) {
    const auto subtract = [&](uint64_t (Statistics::*get_counter)() const) {
      const uint64_t before = (previous.*get_counter)();
      const uint64_t after = (current.*get_counter)();
      return static_cast<double>(after >= before ? after - before : after);  // A restart resets it.
    };
    saved_bytes += subtract(&Statistics::saved_bytes_total);
    read_bytes += subtract(&Statistics::read_bytes_total);
    flushes += subtract(&Statistics::flushes_total);
    flush_microseconds += subtract(&Statistics::flush_microseconds_total);
    lease_requests += subtract(&Statistics::lease_requests_total);
    revokes += subtract(&Statistics::revokes_total);
    resync_bytes += subtract(&Statistics::resync_bytes_total) +
                    subtract(&Statistics::rebuilt_fragment_bytes_total);
    resync_pending_chunks += current.resync_pending_chunks();
  }

  [[nodiscard]] std::string format_row(const std::string& name, double seconds) const {
    return fmt::format(
        "{:<11}{:>11.1f}{:>11.1f}{:>10.0f}{:>10.2f}{:>9.0f}{:>10.0f}{:>13.1f}{:>12}\n", name,
        saved_bytes / seconds / 1e6, read_bytes / seconds / 1e6, flushes / seconds,
        flush_microseconds / std::max(flushes, 1.0) / 1e3, lease_requests / seconds,
        revokes / seconds, resync_bytes / seconds / 1e6, resync_pending_chunks);
  }
};

// `unit` is a ServerHealth or a DiskHealth.
std::string format_status_row(const std::string& name, const std::string& address, const auto& unit,
                              const std::string& suffix = "") {
  return fmt::format("{:<10} {:<23} {:<9}{:>7}{:>10}{:>11.1f}{:>10.1f}{}{}\n", name, address,
                     unit.state, unit.group_count, unit.primary_count,
                     to_gigabytes(unit.statistics.stored_bytes()),
                     to_gigabytes(unit.statistics.free_bytes()), suffix,
                     unit.statistics.scrubs_running() > 0 ? "  scrubbing" : "");
}

std::string format_server_table(const Health& health) {
  std::string text = fmt::format("{:<11}{:<24}{:<9}{:>7}{:>10}{:>11}{:>10}\n", "SERVER", "ADDRESS",
                                 "STATE", "GROUPS", "PRIMARY", "STORED GB", "FREE GB");
  for (const auto& [id, server] : health.servers) {
    text += format_status_row(fmt::format("server-{}", id), server.get_entry().address(), server);
    if (server.disks.size() == 1) continue;
    for (const DiskHealth& disk : server.disks) {
      text += format_status_row(fmt::format("  disk {}", get_disk_index(disk.target.id())), "",
                                disk, fmt::format("  {}", quote_bytes(disk.directory)));
    }
  }
  return text;
}

// One row for the servers of each state.
std::string format_state_table(const Health& health) {
  struct Row {
    std::set<uint64_t> servers;
    size_t disk_count = 0;
    size_t up_disk_count = 0;
    uint64_t stored_bytes = 0;
    uint64_t free_bytes = 0;
    bool is_scrubbing = false;
  };
  std::map<std::string, Row> rows;
  for (const auto& [id, server] : health.servers) {
    Row& row = rows[server.state];
    row.servers.insert(id);
    row.disk_count += server.disks.size();
    for (const DiskHealth& disk : server.disks) row.up_disk_count += disk.target.is_up() ? 1 : 0;
    row.stored_bytes += server.statistics.stored_bytes();
    row.free_bytes += server.statistics.free_bytes();
    row.is_scrubbing |= server.statistics.scrubs_running() > 0;
  }
  constexpr std::string_view kFormat = "{:<9}{:>7}{:>11}{:>12}{:>12}  {}{}\n";
  std::string text = fmt::format(kFormat, "STATE", "SERVERS", "DISKS UP", "STORED GB", "FREE GB",
                                 "IDS (--all lists each)", "");
  for (const auto& [state, row] : rows) {
    text += fmt::format(
        kFormat, state, row.servers.size(), fmt::format("{}/{}", row.up_disk_count, row.disk_count),
        fmt::format("{:.1f}", to_gigabytes(row.stored_bytes)),
        fmt::format("{:.1f}", to_gigabytes(row.free_bytes)), format_number_ranges(row.servers, 4),
        row.is_scrubbing ? "  scrubbing" : "");
  }
  return text;
}

Json convert_disks(const ServerHealth& server) {
  Json disks = Json::array();
  for (const DiskHealth& disk : server.disks) {
    disks.push_back({{"index", get_disk_index(disk.target.id())},
                     {"target", disk.target.id()},
                     {"directory", disk.directory},
                     {"state", disk.state},
                     {"failure", disk.failure},
                     {"groups", disk.group_count},
                     {"primary_groups", disk.primary_count},
                     {"statistics", convert_statistics(disk.statistics)}});
  }
  return disks;
}

std::string get_session_state(const wire::Session& session) {
  if (session.state() != wire::Session::ACTIVE) return "expiring";
  return session.silent_revision() == 0 ? "active" : "silent";
}

}  // namespace

std::string format_status_text(const wire::ClusterStatus& status, bool shows_all) {
  const Health health = assess_health(status);
  std::string text =
      format_summary(status, health, shows_all) + format_affected_files(status, shows_all);
  if (const auto& manager = status.manager_statistics(); manager.backup_copies() != 0) {
    text += fmt::format("Metadata backup: {} s old, on {} servers\n", manager.backup_age_seconds(),
                        manager.backup_copies());
  }
  const std::string table = format_server_table(health);
  const bool is_short = std::ranges::count(table, '\n') <= kMaxTableLineCount;
  return text + "\n" + (shows_all || is_short ? table : format_state_table(health));
}

std::string format_status_json(const wire::ClusterStatus& status) {
  const Health health = assess_health(status);
  Json servers = Json::array();
  for (const auto& [id, server] : health.servers) {
    servers.push_back({{"id", id},
                       {"address", server.get_entry().address()},
                       {"failure_domain", server.get_entry().host()},
                       {"state", server.state},
                       {"incarnation", server.get_entry().incarnation()},
                       {"groups", server.group_count},
                       {"primary_groups", server.primary_count},
                       {"statistics", convert_statistics(server.statistics)},
                       {"disks", convert_disks(server)}});
  }
  Json group_servers = Json::array();
  for (const wire::Group& group : status.map().groups()) {
    std::vector<ServerId> members;
    for (const wire::Member& member : group.in_sync()) {
      members.insert(member.target() == group.primary() ? members.begin() : members.end(),
                     get_server_id(member.target()));
    }
    group_servers.push_back(members);
  }
  return dump_json({{"serving", health.is_serving},
                    {"fully_replicated", health.is_fully_replicated},
                    {"groups", health.group_count},
                    {"group_servers", group_servers},
                    {"degraded_groups", health.degraded_group_count},
                    {"moving_groups", health.moving_group_count},
                    {"problems", health.problems},
                    {"warnings", health.warnings},
                    {"notes", health.notes},
                    {"waiting_groups", status.waiting_groups_size()},
                    {"degraded_stripe_sets", status.degraded_stripe_sets_size()},
                    {"incomplete_stripes", health.incomplete_stripe_count},
                    {"lost_stripes", health.lost_stripe_count},
                    {"affected_files", status.affected_files()},
                    {"has_more_affected_files", status.has_more_affected_files()},
                    {"revision", status.map().revision()},
                    {"leading_manager", status.leader_index()},
                    {"manager_statistics", convert_statistics(status.manager_statistics())},
                    {"servers", servers}});
}

std::string format_rates(const wire::ClusterStatus& previous, const wire::ClusterStatus& current,
                         Duration interval) {
  const double seconds = std::chrono::duration<double>(interval).count();
  const Health health = assess_health(current);
  Increase total;
  std::string rows;
  for (const auto& [id, server] : health.servers) {
    Increase increase;
    for (const DiskHealth& disk : server.disks) {
      const auto before = previous.target_statistics().find(disk.target.id());
      if (before == previous.target_statistics().end()) continue;
      increase.add_disk(before->second, disk.statistics);
      total.add_disk(before->second, disk.statistics);
    }
    rows += increase.format_row(fmt::format("server-{}", id), seconds);
  }
  return format_summary(current, health) +
         fmt::format("\n{:<11}{:>11}{:>11}{:>10}{:>10}{:>9}{:>10}{:>13}{:>12}\n", "SERVER",
                     "SAVED MB/s", "READ MB/s", "FLUSHES/s", "FLUSH ms", "LEASES/s", "REVOKES/s",
                     "REBUILD MB/s", "CHUNKS LEFT") +
         total.format_row("total", seconds) + rows;
}

std::string format_sessions_text(const wire::SessionList& sessions) {
  std::string text = fmt::format(
      "{:<10}{:<10}{:<10}{:>10}{:>11}{:>10}{:>10}{:>11}{:>11}  {:<22} {:<16} {:<14} {}\n",
      "SESSION", "STATE", "PID", "SAVED MB/s", "READ MB/s", "DIRTY MB", "FSYNC ms", "STRIPE ms",
      "COMMIT ms", "ADDRESS", "SERIAL", "CERTIFICATE", "NODE");
  for (const auto& entry : sessions.entries()) {
    const wire::ClientActivity& activity = entry.activity();
    text += fmt::format(
        "{:<10}{:<10}{:<10}{:>10.1f}{:>11.1f}{:>10.1f}{:>10.1f}{:>11.1f}{:>11.1f}  {:<22} "
        "{:016x} {:<14} {}\n",
        entry.session().id(), get_session_state(entry.session()), entry.process_id(),
        activity.saved_bytes_per_second() / 1e6, activity.read_bytes_per_second() / 1e6,
        activity.dirty_bytes() / 1e6, activity.fsync_us() / 1e3, activity.stripe_write_us() / 1e3,
        activity.commit_us() / 1e3, entry.address(), entry.certificate_serial(),
        quote_bytes(entry.certificate_name()), quote_bytes(entry.node_name()));
  }
  return text;
}

std::string format_sessions_json(const wire::SessionList& sessions) {
  Json entries = Json::array();
  for (const auto& entry : sessions.entries()) {
    entries.push_back({{"session", entry.session().id()},
                       {"state", get_session_state(entry.session())},
                       {"process_id", entry.process_id()},
                       {"node", entry.node_name()},
                       {"address", entry.address()},
                       {"certificate", entry.certificate_name()},
                       {"certificate_serial", fmt::format("{:016x}", entry.certificate_serial())},
                       {"is_read_only", entry.session().is_read_only()},
                       {"activity", convert_statistics(entry.activity())}});
  }
  return dump_json(entries);
}

}  // namespace seamfs
