#pragma once

#include <gtest/gtest.h>

#include "shared/common/test_hooks.h"
#include "simulation/cluster/scripted_file.h"

// Fails the test with the error's message unless the Result or Status is a success.
#define ASSERT_OK(expression)                                                    \
  do {                                                                           \
    const auto& asserted_result = (expression);                                  \
    ASSERT_TRUE(asserted_result.has_value()) << asserted_result.error().message; \
  } while (false)

namespace seamfs::simulation {

using namespace std::chrono_literals;

constexpr ByteRange get_record_range(uint64_t index) {
  return {index * kRecordBytes, (index + 1) * kRecordBytes};
}

// Returns bytes that depend on their offset and on `version`, and are never zero.
inline std::string make_bytes(ByteRange range, uint64_t version = 1) {
  std::string bytes;
  for (uint64_t offset = range.begin; offset < range.end; ++offset) {
    bytes.push_back(static_cast<char>(1 + (offset % 251 + 17 * version) % 255));
  }
  return bytes;
}

// Adds the polynomial of CRC32C to the bytes from `index` on.
inline std::string make_checksum_collision(std::string bytes, size_t index) {
  for (const int term : {0xf1, 0x76, 0xec, 0x05, 0x01}) {
    bytes[index] = static_cast<char>(bytes[index] ^ term);
    ++index;
  }
  return bytes;
}

inline Status write_range(ScriptedFile& file, ByteRange range, uint64_t version = 1) {
  return file.write(range.begin, make_bytes(range, version));
}

inline Status save_range(ScriptedFile& file, ByteRange range, uint64_t version = 1) {
  return file.save(range.begin, make_bytes(range, version));
}

// Fails with EILSEQ if the read returns other bytes than `expected`.
inline Status verify_bytes(ScriptedFile& file, uint64_t offset, const std::string& expected) {
  const auto bytes = file.read({offset, offset + expected.size()});
  SEAMFS_RETURN_IF_ERROR(bytes);
  if (*bytes == expected) return {};
  const auto index = std::ranges::mismatch(*bytes, expected).in1 - bytes->begin();
  return make_error(EILSEQ, "wrong or missing byte at offset={}, the read returned {} of {} bytes",
                    offset + index, bytes->size(), expected.size());
}

inline Status verify_range(ScriptedFile& file, ByteRange range, uint64_t version = 1) {
  return verify_bytes(file, range.begin, make_bytes(range, version));
}

inline Result<wire::NamespaceReply> execute_call(SimulatedCluster& cluster, size_t node,
                                                 const wire::NamespaceRequest& request) {
  const auto start = [request](Client& client, auto callback) {
    client.execute_call(request, std::move(callback));
  };
  return start_client_call<wire::NamespaceReply>(cluster, node, start).wait_for_result();
}

// Makes SEAMFS_RULE(name) false while this object exists.
class DisabledRule {
 public:
  explicit DisabledRule(std::string name) { test_hooks::disabled_rule = std::move(name); }
  DisabledRule(const DisabledRule&) = delete;
  DisabledRule& operator=(const DisabledRule&) = delete;
  ~DisabledRule() { test_hooks::disabled_rule.clear(); }
};

// A cluster with three nodes A, B and C, each of which has the same file open.
class ScenarioFixture : public testing::Test {
 protected:
  static constexpr size_t kNodeA = 0;
  static constexpr size_t kNodeB = 1;
  static constexpr size_t kNodeC = 2;

  explicit ScenarioFixture(ClusterOptions options = {}) : cluster(std::move(options)) {}

  ScriptedFile open_file(size_t node, const std::string& name = "survey") {
    return {cluster, node, name};
  }

  ClientStatistics get_statistics(size_t node) {
    ClientStatistics statistics;
    cluster.get_client_node(node).get_runtime().run_exclusive(
        [&] { statistics = cluster.get_client(node).get_statistics(); });
    return statistics;
  }

  // Holds the node's batches that contain such a request, and all behind them.
  HoldId hold_requests(size_t node, wire::DataRequest::BodyCase kind) {
    return cluster.get_fabric().hold_messages([node, kind](const MessageView& message) {
      return message.source == get_client_name(node) && has_request(message, kind);
    });
  }
  [[nodiscard]] bool wait_until_held(HoldId hold) {
    return cluster.run_until([&] { return cluster.get_fabric().get_held_count(hold) > 0; });
  }
  static bool has_request(const MessageView& message, wire::DataRequest::BodyCase kind) {
    return std::ranges::any_of(message.header.client_batch().requests(),
                               [kind](const auto& request) { return request.body_case() == kind; });
  }

  // Writes `range` so that its end is still dirty on return: a small write waits for the
  // write-back timer, and a large one is flushed at once.
  static Status write_with_dirty_tail(ScriptedFile& file, ByteRange range) {
    constexpr uint64_t kTailBytes = 8 * kKiB;
    SEAMFS_RETURN_IF_ERROR(save_range(file, {range.begin, range.end - kTailBytes}));
    return write_range(file, {range.end - kTailBytes, range.end});
  }

  // Reads `range` until the node answers from its cache.
  Status fill_cache(size_t node, ScriptedFile& file, ByteRange range) {
    for (int attempt = 0; attempt < 4; ++attempt) {
      const uint64_t previous_hits = get_statistics(node).cache_hit_bytes;
      SEAMFS_RETURN_IF_ERROR(file.read(range));
      if (get_statistics(node).cache_hit_bytes > previous_hits) return {};
      cluster.run_for(200ms);
    }
    return make_error(ENODATA, "node {} does not cache [{}, {})", node, range.begin, range.end);
  }

  SimulatedCluster cluster;
  const Status connection_status = cluster.connect_clients();
  ScriptedFile file_a = open_file(kNodeA);
  ScriptedFile file_b = open_file(kNodeB);
  ScriptedFile file_c = open_file(kNodeC);
};

}  // namespace seamfs::simulation
