// The C API: connection, errors and statistics.
#include "client/api/c_objects.h"
#include "client/api/exit_handler.h"
#include "shared/common/escape.h"
#include "shared/common/fork_guard.h"
#include "shared/common/thread_instance.h"

namespace seamfs {
namespace {

struct LastError {
  std::string message;
};

Status apply_options(const seamfs_options& options, ClientOptions& output) {
  if (options.cache_bytes != 0 && options.cache_bytes < kMinCacheBytes) {
    return make_error(EINVAL, "cache_bytes={} is below the minimum of {}", options.cache_bytes,
                      kMinCacheBytes);
  }
  if (options.cache_bytes != 0) output.cache_bytes = options.cache_bytes;
  if (options.node_name != nullptr) output.node_name = options.node_name;
  if (options.connect_timeout_ms != 0) {
    output.connect_timeout = std::chrono::milliseconds(options.connect_timeout_ms);
  }
  return {};
}

}  // namespace

int report_error(const Error& error) {
  block_during_exit();
  get_thread_instance<LastError>().message = escape_message(error.message);
  return -error.code;
}

}  // namespace seamfs

using namespace seamfs;

int seamfs_connect(const char* cluster_file, const seamfs_options* options,
                   seamfs_client** client) {
  return run_c_call({cluster_file, static_cast<void*>(client)}, [&]() -> Status {
    auto config = [&] {
      const ForkGuard fork_guard;
      return load_client_config(cluster_file);
    }();
    SEAMFS_RETURN_IF_ERROR(config);
    if (options != nullptr) SEAMFS_RETURN_IF_ERROR(apply_options(*options, config->client));
    auto connected = BlockingClient::connect(*config);
    SEAMFS_RETURN_IF_ERROR(connected);
    auto created = std::make_unique<seamfs_client>(std::move(*connected));
    register_for_exit(*created);
    *client = created.release();
    return {};
  });
}

int seamfs_disconnect_checked(seamfs_client* client) {
  return run_c_call({client}, [&] {
    const std::unique_ptr<seamfs_client> owned(client);
    const absl::Cleanup unregister = [client] { unregister_for_exit(*client); };
    return owned->client->disconnect();
  });
}

void seamfs_disconnect(seamfs_client* client) {
  if (client == nullptr || client->fork_detector.is_inherited()) return;
  run_c_call({}, [&]() -> Status {
    unregister_for_exit(*client);
    delete client;
    return {};
  });
}

const char* seamfs_get_error_message() { return get_thread_instance<LastError>().message.c_str(); }

int seamfs_get_statistics(seamfs_client* client, seamfs_statistics* statistics) {
  return run_c_call({client, statistics}, [&]() -> Status {
    const ClientStatistics source = client->client->get_statistics();
    *statistics = {.written_bytes = source.written_bytes,
                   .saved_bytes = source.saved_bytes,
                   .read_bytes = source.read_bytes,
                   .cache_hit_bytes = source.cache_hit_bytes,
                   .flush_requests = source.flush_requests,
                   .lease_round_trips = source.lease_round_trips,
                   .lease_waits = source.lease_waits,
                   .revokes = source.revokes,
                   .callbacks = source.callbacks,
                   .cached_bytes = source.cached_bytes,
                   .dirty_bytes = source.dirty_bytes};
    return {};
  });
}

ssize_t seamfs_get_latencies(seamfs_client* client, seamfs_latency_bucket* buckets,
                             size_t capacity) {
  return run_c_call({client}, [&]() -> Result<ssize_t> {
    if (buckets == nullptr && capacity > 0) {
      return make_error(EINVAL, "buckets is NULL, but capacity={}", capacity);
    }
    const PhaseLatencies latencies = client->client->get_latencies();
    size_t bucket_count = 0;
    for (size_t phase = 0; phase < kPhaseNames.size(); ++phase) {
      for (const auto [upper_bound_ns, count] : latencies.histograms[phase].list_buckets()) {
        if (bucket_count < capacity)
          buckets[bucket_count] = {kPhaseNames[phase], upper_bound_ns, count};
        ++bucket_count;
      }
    }
    return bucket_count;
  });
}
