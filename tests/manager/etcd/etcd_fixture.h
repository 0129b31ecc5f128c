#pragma once

#include <gtest/gtest.h>

#include <array>

#include "manager/etcd/cluster_client.h"
#include "manager/etcd/etcd_store.h"
#include "manager/etcd/supervisor.h"
#include "shared/rpc/transport.h"

namespace seamfs {

// Three real etcd members on loopback, with their supervisors in this process.
class EtcdTest : public testing::Test {
 protected:
  static constexpr uint32_t kMemberCount = 3;

  void SetUp() override;
  void TearDown() override;

  void start_supervisor(uint32_t index);
  void stop_supervisor(uint32_t index) { supervisors.at(index).reset(); }
  // Returns 0 if the member has no pid file.
  pid_t read_pid(uint32_t index);
  void send_signal(uint32_t index, int signal);
  bool is_serving(uint32_t index);
  void wait_for_all_voters();
  static bool wait_until(const std::function<bool()>& is_done);

  // Repeats the transaction until it returns results.
  ReadResults execute_transaction(const Transaction& transaction);
  // The counter is the revision of the head record.
  void increment_counter();
  void expect_counter();

  std::filesystem::path directory;
  std::array<EtcdOptions, kMemberCount> options;
  std::array<std::unique_ptr<EtcdSupervisor>, kMemberCount> supervisors;
  std::unique_ptr<Transport> transport;
  std::unique_ptr<MetadataStore> store;
  int counter = 0;
  uint64_t quota_bytes = EtcdOptions().quota_bytes;
};

}  // namespace seamfs
