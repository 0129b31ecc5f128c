// Sends the manager what servers and clients without disks or files would, so that real managers
// run at production size on one machine. leader_load.py runs it.
//
// Usage: mock_fleet servers NODE_FILE...
//        mock_fleet clients CLIENT_FILE LEADER_INDEX CLIENT_COUNT

#include <fmt/format.h>
#include <unistd.h>

#include <list>
#include <span>

#include "shared/cluster/manager_link.h"
#include "shared/config/client_config.h"
#include "shared/placement/membership.h"
#include "shared/rpc/transport.h"
#include "tools/daemon/node_config.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kDiskBytes = 15'000'000'000'000;
constexpr Duration kHeartbeatInterval = 500ms;
constexpr Duration kRenewalInterval = 1s;
constexpr Duration kConnectInterval = 1ms;

// Sends heartbeats and reports. As a primary, it completes each copy by its next heartbeat.
class MockServer : ManagerLink::Listener {
 public:
  explicit MockServer(const char* node_file)
      : config_(load_server_config(node_file).value()),
        transport_(Transport::create(config_.transport).value()),
        link_(*transport_, *transport_, config_.server.manager_addresses, *this),
        timer_(*transport_) {
    transport_->run_exclusive([this] { link_.start(); });
  }

 private:
  void handle_manager_connect() override { send_messages(); }

  void handle_manager_response(wire::ManagerResponse response) override {
    if (response.has_disk_command()) return reply_to_command(response.disk_command());
    if (!response.has_map_update()) return;
    revision_ = response.map_update().revision();
    for (const wire::Group& group : response.map_update().groups()) {
      led_groups_.erase(group.id());
      if (get_server_id(group.primary()) == config_.server.id) led_groups_[group.id()] = group;
    }
  }

  void reply_to_command(const wire::DiskCommand& command) {
    wire::ManagerRequest request;
    request.mutable_disk_reply()->set_id(command.id());
    send_from_target(command.target(), std::move(request));
  }

  void send_messages() {
    timer_.start(kHeartbeatInterval, [this] { send_messages(); });
    send_heartbeat();
    for (uint32_t index = 0; index < config_.data_directories.size(); ++index) {
      send_reports(make_target_id(config_.server.id, index));
    }
    for (const auto& [id, group] : led_groups_) update_in_sync_set(group);
  }

  void send_heartbeat() {
    wire::ManagerRequest request;
    request.set_request_id(++heartbeat_count_);
    wire::ServerHeartbeat& heartbeat = *request.mutable_heartbeat();
    heartbeat.set_server(config_.server.id);
    heartbeat.set_address(config_.server.advertised_address);
    heartbeat.set_host(config_.server.host);
    heartbeat.set_process_nonce(config_.server.id + 1);
    heartbeat.set_applied_revision(revision_);
    for (uint32_t index = 0; index < config_.data_directories.size(); ++index) {
      wire::TargetReport& report = *heartbeat.add_targets();
      report.set_disk_index(index);
      report.set_directory(config_.data_directories[index]);
      report.set_disk_id(2 * (uint64_t{make_target_id(config_.server.id, index)} + 1));
      report.set_applied_revision(revision_);
      report.mutable_statistics()->set_capacity_bytes(kDiskBytes);
      report.mutable_statistics()->set_free_bytes(kDiskBytes);
      report.mutable_statistics()->set_available_bytes(kDiskBytes);
    }
    link_.send(std::move(request));
  }

  void send_reports(TargetId target) {
    wire::ManagerRequest group_request;
    wire::GroupReport& groups = *group_request.mutable_group_report();
    groups.set_revision(revision_);
    groups.set_incarnation(1);
    wire::ManagerRequest performance_request;
    wire::PerformanceReport& performance = *performance_request.mutable_performance_report();
    performance.set_interval_us(2 * kHeartbeatInterval / 1us);
    for (const auto& [id, group] : led_groups_) {
      if (group.primary() != target) continue;
      groups.add_commits()->set_group(id);
      for (const TargetId member : group.targets()) {
        wire::PerformanceReport::MemberDelay& delay = *performance.add_members();
        delay.set_target(member);
        delay.set_heartbeat_delay_us(200);
      }
    }
    send_from_target(target, std::move(group_request));
    if (heartbeat_count_ % 2 == 0) send_from_target(target, std::move(performance_request));
  }

  void update_in_sync_set(const wire::Group& group) {
    std::set<TargetId> members(group.targets().begin(), group.targets().end());
    members.insert(group.primary());
    std::set<TargetId> old_members;
    for (const wire::Member& member : group.in_sync()) old_members.insert(member.target());
    if (members == old_members) return;
    wire::ManagerRequest request;
    request.mutable_in_sync()->set_group(group.id());
    request.mutable_in_sync()->set_epoch(group.epoch());
    for (const TargetId member : members) {
      encode_member({member, 1}, request.mutable_in_sync()->add_members());
    }
    send_from_target(group.primary(), std::move(request));
  }

  void send_from_target(TargetId target, wire::ManagerRequest request) {
    request.set_disk_index(get_disk_index(target));
    link_.send(std::move(request));
  }

  ServerConfig config_;
  std::unique_ptr<Transport> transport_;
  ManagerLink link_;
  Timer timer_;
  uint64_t heartbeat_count_ = 0;
  Revision revision_ = 0;
  std::map<GroupId, wire::Group> led_groups_;
};

// Opens and renews a session. It does not parse the map, which would take more cores than the rest.
class MockClient : ConnectionHandler {
 public:
  MockClient(Transport& transport, const std::string& address)
      : transport_(transport),
        connection_(transport.connect(address, Role::kManager, TrafficClass::kControl, *this)),
        timer_(transport) {}

 private:
  void handle_message(ReceivedMessage message) override {
    const wire::ManagerResponse& response = message.header.manager_response();
    wire::ManagerRequest request;
    if (response.is_leader()) {
      request.mutable_open_session()->set_nonce(transport_.generate_random());
      send_request(std::move(request));
    } else if (response.has_session() && session_ == 0) {
      session_ = response.session().session();
      request.mutable_declare_files()->set_is_first_page(true);
      request.mutable_declare_files()->set_is_last_page(true);
      send_request(std::move(request));
      renew_session();
    }
  }

  void handle_close(ConnectionId /*connection*/, const Error& reason) override {
    fmt::print(stderr, "session={} has lost its connection: {}\n", session_, reason.message);
    _exit(1);
  }

  void renew_session() {
    timer_.start(kRenewalInterval, [this] { renew_session(); });
    wire::ManagerRequest request;
    request.mutable_renew_session()->mutable_data_path();
    send_request(std::move(request));
  }

  void send_request(wire::ManagerRequest request) {
    request.set_request_id(++request_count_);
    request.set_session(session_);
    wire::Envelope envelope;
    *envelope.mutable_manager_request() = std::move(request);
    transport_.send(connection_, std::move(envelope));
  }

  Transport& transport_;
  ConnectionId connection_;
  Timer timer_;
  SessionId session_ = 0;
  uint64_t request_count_ = 0;
};

[[noreturn]] void run_servers(std::span<char*> node_files) {
  std::list<MockServer> servers;
  for (const char* node_file : node_files) servers.emplace_back(node_file);
  while (true) pause();
}

[[noreturn]] void run_clients(const char* client_file, size_t leader_index, size_t client_count) {
  const ClientConfig config = load_client_config(client_file).value();
  const auto transport = Transport::create(config.transport).value();
  const std::string& address = config.client.manager_addresses.at(leader_index);
  std::list<MockClient> clients;
  while (clients.size() < client_count) {
    transport->run_exclusive([&] { clients.emplace_back(*transport, address); });
    usleep(kConnectInterval / 1us);
  }
  while (true) pause();
}

}  // namespace
}  // namespace seamfs

int main(int argument_count, char** argument_values) {
  const std::span arguments(argument_values, argument_count);
  const std::string_view mode = arguments.size() > 2 ? arguments[1] : "";
  if (mode == "servers") seamfs::run_servers(arguments.subspan(2));
  if (mode == "clients" && arguments.size() == 5) {
    seamfs::run_clients(arguments[2], std::stoul(arguments[3]), std::stoul(arguments[4]));
  }
  fmt::print(stderr,
             "usage: mock_fleet servers NODE_FILE...\n"
             "       mock_fleet clients CLIENT_FILE LEADER_INDEX CLIENT_COUNT\n");
  return 2;
}
