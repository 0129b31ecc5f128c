#include "tools/daemon/disk_set.h"

#include <cstdlib>
#include <future>
#include <map>
#include <thread>

#include "server/store/data_directory.h"
#include "shared/common/arithmetic.h"

namespace seamfs {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kIdentityTimeout{20};
// Detects a hung disk. Work that grows with the stored data belongs to Store::open(), which has no
// timeout.
constexpr std::chrono::seconds kOpenTimeout{60};

// The thread is detached, because a system call on a hung disk may never return.
template <typename Function>
auto start_thread(Function function) {
  std::packaged_task task(std::move(function));
  auto result = task.get_future();
  std::thread(std::move(task)).detach();
  return result;
}

template <typename T>
std::vector<Result<T>> wait_for_results(std::vector<std::future<Result<T>>> futures,
                                        std::chrono::seconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  std::vector<Result<T>> results;
  for (auto& future : futures) {
    if (future.wait_until(deadline) == std::future_status::ready) {
      results.push_back(future.get());
    } else {
      results.push_back(make_error(ETIMEDOUT, "it did not open within {} s", timeout.count()));
    }
  }
  return results;
}

// A directory keeps its stored index. A new one gets its position in the list if that is free, so
// that a replaced disk continues as the same target, and otherwise the lowest free index.
std::vector<Result<uint32_t>> assign_disk_indexes(const std::vector<fs::path>& directories,
                                                  const StoreOptions& options) {
  std::vector<std::future<Result<std::optional<uint32_t>>>> reads;
  reads.reserve(directories.size());
  for (const fs::path& path : directories) {
    reads.push_back(start_thread([path, options] {
      return store::read_disk_index(path, options.cluster_id, options.server_id);
    }));
  }
  const auto stored_indexes = wait_for_results(std::move(reads), kIdentityTimeout);

  std::vector<Result<uint32_t>> indexes(directories.size());
  std::map<uint32_t, uint32_t> positions;  // By disk index.
  std::vector<uint32_t> unassigned_positions;
  for (uint32_t position = 0; position < directories.size(); ++position) {
    const std::optional<uint32_t> index = stored_indexes[position].value_or(std::nullopt);
    if (!index) {
      unassigned_positions.push_back(position);
    } else if (const auto [entry, is_new] = positions.emplace(*index, position); is_new) {
      indexes[position] = *index;
    } else {
      indexes[position] = make_error(
          EEXIST, "data directory {} is listed twice, or has the same disk_index={} as {}",
          directories[position].string(), *index, directories[entry->second].string());
    }
  }
  // An unreadable directory also takes an index, which is probably the one that it has stored.
  std::erase_if(unassigned_positions, [&](uint32_t position) {
    indexes[position] = position;
    return positions.emplace(position, position).second;
  });
  uint32_t next_index = 0;
  for (const uint32_t position : unassigned_positions) {
    while (!positions.emplace(next_index, position).second) ++next_index;
    indexes[position] = next_index;
  }
  for (size_t position = 0; position < directories.size(); ++position) {
    const auto& stored_index = stored_indexes[position];
    if (!stored_index) indexes[position] = std::unexpected(stored_index.error());
  }
  return indexes;
}

}  // namespace

Result<std::unique_ptr<DiskSet>> DiskSet::open(const ServerConfig& config, Transport& transport) {
  const std::vector<fs::path>& directories = config.data_directories;
  const std::vector<Result<uint32_t>> indexes = assign_disk_indexes(directories, config.store);
  auto set = std::make_unique<DiskSet>();
  std::vector<std::future<Result<std::unique_ptr<Store>>>> openings;
  for (size_t position = 0; position < directories.size(); ++position) {
    auto child =
        transport.create_child(divide_rounding_up(config.network_thread_count, directories.size()));
    SEAMFS_RETURN_IF_ERROR(child);
    const Result<uint32_t>& index = indexes[position];
    StoreOptions options = config.store;
    options.data_directory = directories[position];
    options.disk_index = index.value_or(0);
    options.has_tiny_thresholds = std::getenv("SEAMFS_TEST_TINY_THRESHOLDS") != nullptr;
    const auto& executor = set->executors_.emplace_back(std::move(*child));
    openings.push_back(start_thread([executor, index, options]() -> Result<std::unique_ptr<Store>> {
      SEAMFS_RETURN_IF_ERROR(index);
      return open_store(*executor, options);
    }));
  }

  auto stores = wait_for_results(std::move(openings), kOpenTimeout);
  for (size_t position = 0; position < directories.size(); ++position) {
    const fs::path& path = directories[position];
    if (!stores[position]) {
      set->disks_.push_back(
          {.directory = path, .resources = std::unexpected(stores[position].error())});
      continue;
    }
    Transport& executor = *set->executors_[position];
    const TargetResources resources{
        .runtime = executor,
        .network = executor,
        .store = *set->stores_.emplace_back(std::move(*stores[position])),
        .halt_executor = [&executor] { executor.halt(); },
        .read_disk_id = [path] { return store::read_disk_id(path); },
    };
    set->disks_.push_back({path, *indexes[position], resources});
  }
  return set;
}

void DiskSet::stop() {
  for (const auto& executor : executors_) executor->stop();
}

}  // namespace seamfs
