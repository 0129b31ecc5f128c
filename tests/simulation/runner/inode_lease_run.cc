#include "simulation/runner/inode_lease_run.h"

#include <sys/stat.h>

#include <array>
#include <deque>

#include "shared/common/callbacks.h"
#include "shared/protocol/conversions.h"
#include "shared/protocol/extended_attributes.h"
#include "simulation/cluster/scripted_file.h"
#include "simulation/model/checker.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

constexpr size_t kObjectCount = 4;
constexpr size_t kActorsPerClient = 3;
constexpr Duration kRunDuration = 40s;

// Each field counts its changes. kLinks adds a subdirectory to a directory, and a name to a file.
enum Field : uint8_t { kOwner, kAccessTime, kName, kLinks, kAttribute, kFieldCount };
constexpr const char* kAttributeName = "user.version";

class InodeLeaseRun {
 public:
  explicit InodeLeaseRun(SimulatedCluster& cluster)
      : cluster_(cluster), random_(cluster.get_random()) {}

  Status run_and_check() {
    SEAMFS_RETURN_IF_ERROR(cluster_.connect_clients());
    while (objects_.size() < kObjectCount) SEAMFS_RETURN_IF_ERROR(create_object());
    for (size_t client = 0; client < running_actor_counts_.size(); ++client) start_actors(client);
    for (const Duration end = cluster_.get_time() + kRunDuration; cluster_.get_time() < end;) {
      cluster_.run_for(random_.draw_duration(0s, 3s));
      SEAMFS_RETURN_IF_ERROR(run_fault());
    }
    is_stopping_ = true;
    const bool is_idle =
        cluster_.run_until([this] { return std::ranges::max(running_actor_counts_) == 0; }, 60s);
    SEAMFS_RETURN_IF_ERROR(status_);
    if (!is_idle) return make_violation("no progress after the faults");
    return {};
  }

 private:
  using Versions = std::array<int64_t, kFieldCount>;
  struct Object {
    wire::Inode inode;
    std::string prefix;
    Versions min_versions{};  // That a call must see which starts now.
    // A field whose change has an unknown outcome stays marked, and never changes again.
    std::array<bool, kFieldCount> is_changing{};

    [[nodiscard]] std::string get_name(int64_t version) const {
      return fmt::format("{}.{}", prefix, version);
    }
  };

  Status create_object() {
    Object object{.prefix = std::to_string(objects_.size())};
    wire::NamespaceRequest::Create create;
    create.set_mode((objects_.size() % 2 == 0 ? S_IFREG : S_IFDIR) | ACCESSPERMS);
    const auto created =
        start_client_call<CreateResult>(cluster_, 0, [&](Client& client, auto done) {
          client.create(kRootInode, object.get_name(0), create, std::move(done));
        }).wait_for_result();
    SEAMFS_RETURN_IF_ERROR(created);
    object.inode = created->inode;
    object.min_versions[kAccessTime] = created->inode.access_time_ns();
    objects_.push_back(std::move(object));
    return {};
  }

  void start_actors(size_t client) {
    running_actor_counts_[client] = kActorsPerClient;
    for (size_t count = 0; count < kActorsPerClient; ++count) schedule_call(client);
  }

  void schedule_call(size_t index) {
    if (is_stopping_) {
      --running_actor_counts_[index];
      return;
    }
    const Duration delay = random_.draw_duration(0s, random_.choose_value<Duration>({2ms, 300ms}));
    cluster_.get_client_node(index).get_runtime().schedule(delay, [this, index] {
      Object& object = objects_[random_.draw_index(objects_.size())];
      Client& client = cluster_.get_client(index);
      Callback<void> done = [this, index](const Status&) { schedule_call(index); };
      if (random_.draw_boolean(change_probability_)) {
        return change_field(client, object, std::move(done));
      }
      if (random_.draw_boolean(0.1) && S_ISREG(object.inode.mode())) {
        return read_under_lock(client, object, std::move(done));
      }
      if (random_.draw_boolean(0.5)) return look_up_name(client, object, std::move(done));
      read_attributes(client, object, std::move(done));
    });
  }

  void change_field(Client& client, Object& object, Callback<void> callback) {
    const auto field = static_cast<Field>(random_.draw_index(kFieldCount));
    // The first file keeps one name, which its leases then include.
    if (field == kLinks && &object == &objects_.front()) return callback({});
    if (std::exchange(object.is_changing[field], true)) return callback({});
    const int64_t version = object.min_versions[field] + 1;
    wire::NamespaceRequest request;
    request.set_inode(object.inode.id());
    request.set_lease_level(wire::InodeLease::ATTRIBUTES);
    if (field == kOwner) {
      request.mutable_set_attributes()->set_uid(version);
    } else if (field == kAccessTime) {
      request.mutable_set_attributes()->set_access_time_ns(version);
    } else if (field == kName) {
      request.set_inode(kRootInode);
      request.set_name(object.get_name(version - 1));
      request.mutable_rename()->set_new_parent(kRootInode);
      request.mutable_rename()->set_new_name(object.get_name(version));
    } else if (field == kAttribute) {
      request.mutable_set_extended_attribute()->set_name(kAttributeName);
      request.mutable_set_extended_attribute()->set_value(std::to_string(version));
    } else if (S_ISREG(object.inode.mode())) {
      request.set_inode(kRootInode);
      request.set_name(fmt::format("{}-link-{}", object.prefix, version));
      request.set_linked_inode(object.inode.id());
    } else {
      request.set_name(std::to_string(version));
      request.mutable_create()->set_mode(S_IFDIR | ACCESSPERMS);
    }
    auto record_change = [&object, field, version](const wire::NamespaceReply&, auto done) {
      object.min_versions[field] = version;
      object.is_changing[field] = false;
      done({});
    };
    client.execute_call(std::move(request),
                        on_success<wire::NamespaceReply>(std::move(callback), record_change));
  }

  void look_up_name(Client& client, Object& object, Callback<void> callback) {
    const Versions expected = object.min_versions;
    const int64_t version = expected[kName] + random_.choose_value({-1, 0, 0, 1});
    auto check_inode = [=, this, &object](const wire::Inode& inode, Callback<void> done) {
      check_version(object, kName, version, expected);
      check_version(object, kOwner, inode.uid(), expected);
      done({});
    };
    client.lookup(kRootInode, object.get_name(version),
                  on_success<wire::Inode>(std::move(callback), check_inode));
  }

  void read_attributes(Client& client, Object& object, Callback<void> callback) {
    // Without managers, an open file has its last known attributes.
    if (client.is_open(object.inode.id())) return callback({});
    auto check_attributes = [this, &object, expected = object.min_versions](
                                const FileAttributes& file, Callback<void> done) {
      check_version(object, kOwner, file.inode.uid(), expected);
      check_version(object, kAccessTime, file.inode.access_time_ns(), expected);
      check_version(object, kLinks, file.inode.link_count() - object.inode.link_count(), expected);
      const std::string* value = find_extended_attribute(file.inode, kAttributeName);
      check_version(object, kAttribute, value != nullptr ? std::stoll(*value) : 0, expected);
      done({});
    };
    client.get_attributes(object.inode.id(),
                          on_success<FileAttributes>(std::move(callback), check_attributes));
  }

  void read_under_lock(Client& client, Object& object, Callback<void> callback) {
    auto lock_file = [this, &client, &object](HandleId handle, Callback<void> done) {
      wire::LockRequest request;
      request.set_is_blocking(random_.draw_boolean(0.5));
      request.mutable_lock()->set_mode(wire::FileLock::SHARED);
      encode_range({0, 1}, request.mutable_lock()->mutable_range());
      Callback<void> close_file = [&client, handle, done = std::move(done)](const Status&) mutable {
        client.close(handle, std::move(done));
      };
      auto read_owner = [this, &client, &object, expected = object.min_versions](
                            const auto& /*conflict*/, Callback<void> finish) {
        auto check_owner = [this, &object, expected](const wire::Inode& inode, auto checked) {
          check_version(object, kOwner, inode.uid(), expected);
          checked({});
        };
        client.get_inode(object.inode.id(),
                         on_success<wire::Inode>(std::move(finish), check_owner));
      };
      client.lock(handle, request,
                  on_success<std::optional<wire::FileLock>>(std::move(close_file), read_owner));
    };
    client.open_for_reading(object.inode.id(),
                            on_success<HandleId>(std::move(callback), lock_file));
  }

  void check_version(Object& object, Field field, int64_t version, const Versions& expected) {
    if (version < expected[field] && status_) {
      status_ = make_violation("outdated inode\n  inode={} field={} version={} expected={} at {}",
                               object.inode.id(), static_cast<int>(field), version, expected[field],
                               format_time(cluster_.get_time()));
    }
    object.min_versions[field] = std::max(object.min_versions[field], version);
  }

  // Injects one or two faults, and ends them.
  Status run_fault() {
    const size_t client = random_.draw_index(running_actor_counts_.size());
    const std::string name = get_client_name(client);
    const size_t leader = cluster_.find_leader().value_or(0);
    Fabric& fabric = cluster_.get_fabric();
    const Duration duration = random_.draw_duration(0s, random_.choose_value<Duration>({1s, 7s}));
    const size_t client_fault = random_.draw_index(7);
    if (client_fault == 0) cluster_.get_client_node(client).pause();
    if (client_fault == 1) fabric.reset_connections(name);
    if (client_fault == 2) cluster_.stop_client(client);
    if (client_fault == 3) fabric.stall_connections(get_manager_name(leader), name, duration);
    if (client_fault == 4 || client_fault == 5) {
      for (size_t index = 0; index < cluster_.get_manager_count(); ++index) {
        fabric.partition_nodes(name, get_manager_name(index));
      }
    }
    if (client_fault == 5) evict_client(client);
    const size_t manager_fault = random_.draw_index(4);
    if (manager_fault == 0) cluster_.stop_manager(leader);
    if (manager_fault == 1) cluster_.get_manager_node(leader).pause();

    cluster_.run_for(duration);
    fabric.heal_partitions();
    if (manager_fault == 0) cluster_.start_manager(leader);
    if (manager_fault == 1) cluster_.get_manager_node(leader).resume();
    if (client_fault == 0) cluster_.get_client_node(client).resume();
    if (client_fault != 2) return {};
    SEAMFS_RETURN_IF_ERROR(cluster_.connect_client(client));
    start_actors(client);
    return {};
  }

  void evict_client(size_t index) {
    wire::ManagerRequest request;
    cluster_.get_client_node(index).get_runtime().run_exclusive([&] {
      request.mutable_evict_session()->set_session(cluster_.get_client(index).get_session_id());
    });
    cluster_.send_admin_request(std::move(request));
    cluster_.run_for(random_.draw_duration(0s, 1s));
  }

  SimulatedCluster& cluster_;
  Random& random_;
  const double change_probability_ = random_.choose_value({0.01, 0.05, 0.3});
  std::deque<Object> objects_;
  std::vector<size_t> running_actor_counts_ =
      std::vector<size_t>(cluster_.get_options().client_count);
  bool is_stopping_ = false;
  Status status_;
};

}  // namespace

Status check_inode_leases(SimulatedCluster& cluster) {
  return InodeLeaseRun(cluster).run_and_check();
}

}  // namespace seamfs::simulation
