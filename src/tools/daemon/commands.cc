#include "tools/daemon/commands.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <set>

#include "manager/etcd/etcd_store.h"
#include "manager/etcd/member_monitor.h"
#include "manager/etcd/supervisor.h"
#include "manager/service/certificate_report.h"
#include "manager/service/manager.h"
#include "server/service/storage_server.h"
#include "shared/common/durable_file.h"
#include "shared/common/escape.h"
#include "shared/metrics/exporter.h"
#include "shared/protocol/writer_state.h"
#include "shared/rpc/event_loop.h"
#include "shared/rpc/transport.h"
#include "tools/daemon/disk_set.h"
#include "tools/daemon/node_config.h"
#include "tools/daemon/server_metrics.h"

namespace seamfs {
namespace {

constexpr unsigned kShutdownTimeoutSeconds = 20;

// Blocks the termination signals in this thread and in those that it starts later.
class TerminationSignals {
 public:
  TerminationSignals() {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGINT);
    sigaddset(&signals_, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  void wait_for_signal() const {
    int signal_number = 0;
    sigwait(&signals_, &signal_number);
    spdlog::info("stopping on signal {}", signal_number);
  }

 private:
  sigset_t signals_{};
};

template <typename Node>
Result<std::unique_ptr<MetricsExporter>> export_statistics(const std::string& address,
                                                           const char* prefix, Runtime& runtime,
                                                           const Node& node) {
  return MetricsExporter::start(address, [prefix, &runtime, &node] {
    std::vector<Metric> metrics;
    runtime.run_exclusive([&] { metrics = list_metrics(prefix, node.get_statistics()); });
    return metrics;
  });
}

// Skips the destructors, which would wait for a disk that may be hung.
[[noreturn]] void exit_on_error(const Error& error) {
  fmt::print(stderr, "seamfs: {}\n", escape_message(error.message));
  _exit(1);
}

Status run_server(const ServerConfig& config, Transport& transport,
                  const TerminationSignals& signals) {
  const auto disks = DiskSet::open(config, transport);
  SEAMFS_RETURN_IF_ERROR(disks);
  StorageServer server(transport, transport, (*disks)->get_disks(), config.server, exit_on_error);
  const auto exporter = MetricsExporter::start(config.metrics_address, [&] {
    std::vector<wire::TargetReport> reports;
    transport.run_exclusive([&] { reports = server.list_reports(); });
    std::vector<Metric> metrics = list_server_metrics(reports);
    metrics.push_back(make_certificate_metric(transport.get_own_certificate().expiry_time));
    return metrics;
  });
  SEAMFS_RETURN_IF_ERROR(exporter);
  transport.run_exclusive([&] { server.start(); });
  signals.wait_for_signal();
  // A hung disk must not keep the process alive. All that was acknowledged is durable.
  alarm(kShutdownTimeoutSeconds);
  (*disks)->stop();
  transport.stop();
  return {};
}

std::vector<Metric> list_manager_metrics(const Manager& manager) {
  constexpr size_t kMaxStalledWriterCount = 100;
  std::vector<Metric> metrics = list_metrics("seamfs_manager_", manager.get_statistics());
  std::set<std::map<std::string, std::string>> label_sets;
  for (const wire::WriterStatus& writer : manager.list_stalled_writers()) {
    if (label_sets.size() == kMaxStalledWriterCount) break;
    label_sets.insert({{"node", writer.node_name()},
                       {"inode", std::to_string(writer.progress().inode())},
                       {"state", get_state_name(writer.state())}});
  }
  for (const auto& labels : label_sets) {
    metrics.push_back({"seamfs_manager_stalled_writer", 1, labels});
  }
  return metrics;
}

Status run_manager(const ManagerConfig& config, Transport& transport,
                   const TerminationSignals& signals) {
  const auto store = create_etcd_store(transport, config.etcd);
  SEAMFS_RETURN_IF_ERROR(store);
  const MemberMonitor monitor(config.etcd);
  ManagerOptions options = config.manager;
  options.list_store_warnings = [&] {
    MemberMonitor::Report report = monitor.get_report();
    const CertificateInfo certificate{
        .name = fmt::format("manager-{}/etcd.pem", config.manager.index),
        .expiry_time = report.certificate_expiry_time};
    if (auto warning = describe_expiring_certificates(
            {certificate}, transport.get_wall_time_ns() / std::nano::den)) {
      report.warnings.push_back(*std::move(warning));
    }
    return report.warnings;
  };
  options.is_store_full = [&monitor] { return monitor.get_report().is_full; };
  std::unique_ptr<EtcdSupervisor> supervisor;  // Guarded by the runtime lock.
  options.force_store_quorum = [&supervisor] {
    if (supervisor) supervisor->force_quorum();
  };
  rpc::EventLoop planner_loop("planner");
  options.run_in_background = [&planner_loop](Task task) {
    planner_loop.post_task(std::move(task));
  };
  Manager manager(transport, transport, **store, std::move(options));
  const absl::Cleanup stop_transport = [&] { transport.stop(); };

  const auto exporter = MetricsExporter::start(config.metrics_address, [&] {
    std::vector<Metric> metrics;
    transport.run_exclusive([&] { metrics = list_manager_metrics(manager); });
    const MemberMonitor::Report report = monitor.get_report();
    metrics.push_back({"seamfs_manager_etcd_database_bytes", report.database_bytes});
    metrics.push_back({"seamfs_manager_etcd_used_bytes", report.used_bytes});
    metrics.push_back({"seamfs_manager_etcd_quota_bytes", report.quota_bytes});
    int64_t expiry_time = transport.get_own_certificate().expiry_time;
    if (report.certificate_expiry_time != 0) {
      expiry_time = std::min(expiry_time, report.certificate_expiry_time);
    }
    metrics.push_back(make_certificate_metric(expiry_time));
    return metrics;
  });
  SEAMFS_RETURN_IF_ERROR(exporter);
  Status started;
  transport.run_exclusive([&] { started = manager.start(); });
  SEAMFS_RETURN_IF_ERROR(started);
  SEAMFS_RETURN_IF_ERROR(create_synced_directories(config.etcd.pid_file.parent_path()));
  auto started_supervisor = EtcdSupervisor::start(config.etcd);
  SEAMFS_RETURN_IF_ERROR(started_supervisor);
  transport.run_exclusive([&] { supervisor = std::move(*started_supervisor); });
  signals.wait_for_signal();
  return {};
}

template <typename Config>
void add_node_command(CLI::App& command,
                      Result<Config> (*load_config)(const std::filesystem::path&),
                      Status (*run_node)(const Config&, Transport&, const TerminationSignals&)) {
  auto config_path = std::make_shared<std::string>();
  command.add_option("NODE_FILE", *config_path, "node.toml, from `seamfs init`")->required();
  set_action(command, [config_path, load_config, run_node]() -> Result<int> {
    const TerminationSignals signals;
    const auto config = load_config(*config_path);
    SEAMFS_RETURN_IF_ERROR(config);
    const auto transport = Transport::create(config->transport);
    SEAMFS_RETURN_IF_ERROR(transport);
    SEAMFS_RETURN_IF_ERROR(run_node(*config, **transport, signals));
    return 0;
  });
}

}  // namespace

void add_daemon_commands(CLI::App& app) {
  add_node_command(*app.add_subcommand("server", "Run a storage server"), load_server_config,
                   run_server);
  add_node_command(*app.add_subcommand("manager", "Run a manager and its etcd member"),
                   load_manager_config, run_manager);
}

}  // namespace seamfs
