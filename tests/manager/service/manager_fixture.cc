#include "manager/service/manager_fixture.h"

#include <spdlog/spdlog.h>

namespace seamfs::simulation {
namespace {

wire::NamespaceRequest make_call(InodeId inode, const std::string& name = "") {
  wire::NamespaceRequest call;
  call.set_inode(inode);
  call.set_name(name);
  return call;
}

}  // namespace

wire::NamespaceRequest make_create(InodeId parent, const std::string& name, uint32_t mode,
                                   bool is_exclusive) {
  wire::NamespaceRequest call = make_call(parent, name);
  call.mutable_create()->set_mode(mode);
  call.mutable_create()->set_is_exclusive(is_exclusive);
  return call;
}

wire::NamespaceRequest make_lookup(InodeId parent, const std::string& name) {
  wire::NamespaceRequest call = make_call(parent, name);
  call.mutable_lookup();
  return call;
}

wire::NamespaceRequest make_get_inode(InodeId inode) {
  wire::NamespaceRequest call = make_call(inode);
  call.mutable_get_inode();
  return call;
}

wire::NamespaceRequest make_remove(InodeId parent, const std::string& name, bool is_directory) {
  wire::NamespaceRequest call = make_call(parent, name);
  call.mutable_remove()->set_is_directory(is_directory);
  return call;
}

wire::NamespaceRequest make_rename(InodeId parent, const std::string& name, InodeId new_parent,
                                   const std::string& new_name) {
  wire::NamespaceRequest call = make_call(parent, name);
  call.mutable_rename()->set_new_parent(new_parent);
  call.mutable_rename()->set_new_name(new_name);
  return call;
}

wire::NamespaceRequest make_truncate(InodeId inode, uint64_t size) {
  wire::NamespaceRequest call = make_call(inode);
  call.mutable_truncate()->set_size(size);
  return call;
}

uint64_t send_call(TestPeer& peer, const wire::NamespaceRequest& call) {
  wire::ManagerRequest request;
  *request.mutable_namespace_request() = call;
  return peer.send_request(std::move(request));
}

ManagerCluster::ManagerCluster(uint64_t seed)
    : simulation(seed), metadata(simulation.add_node("etcd", Role::kManager).get_runtime()) {
  spdlog::set_level(simulation.is_tracing() ? spdlog::level::info : spdlog::level::off);
}

void ManagerCluster::start_cluster(uint32_t server_count) {
  options.initial_server_count = server_count;
  for (uint32_t index = 0; index < managers.size(); ++index) start_manager(index);
  for (ServerId id = 0; id < server_count; ++id) add_server(id);
  admin = &add_peer("admin", Role::kAdmin);
  client = &add_client("client");
}

void ManagerCluster::start_manager(uint32_t index) {
  ManagerOptions own_options = options;
  own_options.index = index;
  own_options.listen_address = fmt::format("manager-{}", index);
  ManagerProcess& process = managers.at(index);
  process.node = &simulation.add_node(own_options.listen_address, Role::kManager);
  Runtime& runtime = process.node->get_runtime();
  process.store = metadata.create_store(runtime, index);
  process.manager =
      std::make_unique<Manager>(runtime, process.node->get_network(), *process.store, own_options);
  runtime.run_exclusive([&process] { SEAMFS_CHECK(process.manager->start()); });
}

void ManagerCluster::crash_manager(uint32_t index) {
  managers.at(index).node->crash();
  managers.at(index).manager.reset();
  managers.at(index).store.reset();
}

uint32_t ManagerCluster::wait_for_leader() {
  const auto is_leader = [](const ManagerProcess& process) {
    return process.manager && !process.node->get_runtime().is_paused() &&
           process.manager->get_statistics().is_leader() != 0;
  };
  SEAMFS_CHECK(
      simulation.run_until([&] { return std::ranges::count_if(managers, is_leader) == 1; }));
  return std::ranges::find_if(managers, is_leader) - managers.begin();
}

void ManagerCluster::restart_leader() {
  const uint32_t index = wait_for_leader();
  crash_manager(index);
  start_manager(index);
}

TestPeer& ManagerCluster::add_peer(const std::string& name, Role role) {
  return peers.emplace_back(simulation.add_node(name, role),
                            std::vector<std::string>{"manager-0", "manager-1", "manager-2"});
}

TestPeer& ManagerCluster::add_server(ServerId id, const std::string& name) {
  TestPeer& server = add_peer(name.empty() ? fmt::format("server-{}", id) : name, Role::kServer);
  wire::ServerHeartbeat& heartbeat = server.heartbeat.emplace();
  heartbeat.set_server(id);
  heartbeat.add_targets()->set_disk_index(0);
  heartbeat.set_address(server.node.get_name());
  heartbeat.set_host(server.node.get_name());
  heartbeat.set_process_nonce(simulation.get_random().generate());
  if (name.empty()) servers[id] = &server;
  return server;
}

TestPeer& ManagerCluster::add_client(const std::string& name) {
  TestPeer& peer = add_peer(name, Role::kClient);
  wire::ManagerRequest request;
  request.mutable_open_session()->set_node_name(name);
  request.mutable_open_session()->set_nonce(simulation.get_random().generate());
  SEAMFS_CHECK(call_manager(peer, request).has_session());
  return peer;
}

wire::ManagerResponse ManagerCluster::wait_for_response(TestPeer& peer, uint64_t request_id) {
  SEAMFS_CHECK(simulation.run_until([&] { return peer.has_response(request_id); }),
               "peer={} request_id={}", peer.node.get_name(), request_id);
  return peer.take_response(request_id);
}

wire::NamespaceReply ManagerCluster::call_namespace(const wire::NamespaceRequest& call) {
  const wire::ManagerResponse response = wait_for_response(*client, send_call(*client, call));
  EXPECT_FALSE(response.has_error()) << response.error().message();
  return response.namespace_reply();
}

int ManagerCluster::get_error_code(const wire::NamespaceRequest& call) {
  return wait_for_response(*client, send_call(*client, call)).error().code();
}

std::vector<std::string> ManagerCluster::list_directory(InodeId directory) {
  std::vector<std::string> names;
  for (bool has_more = true; has_more;) {
    wire::NamespaceRequest call = make_call(directory, names.empty() ? "" : names.back());
    call.mutable_read_directory();
    const wire::NamespaceReply reply = call_namespace(call);
    for (const auto& entry : reply.entries()) names.push_back(entry.name());
    has_more = reply.has_more_entries();
  }
  return names;
}

wire::ClusterStatus ManagerCluster::get_status() {
  wire::ManagerRequest request;
  request.mutable_get_status();
  return call_manager(*admin, request).status();
}

bool ManagerCluster::has_problem(std::string_view text) {
  const wire::ClusterStatus status = get_status();
  return std::ranges::any_of(status.problems(),
                             [text](const std::string& problem) { return problem.contains(text); });
}

size_t ManagerCluster::count_keys(std::string_view prefix) const {
  return std::ranges::count_if(metadata.get_contents(), [prefix](const auto& record) {
    return record.first.starts_with(prefix);
  });
}

}  // namespace seamfs::simulation
