#include "manager/etcd/etcd_fixture.h"

#include <netinet/in.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <future>
#include <random>
#include <thread>

#include "manager/service/storage/keys.h"
#include "shared/common/temporary_directory.h"
#include "shared/rpc/certificates.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

// Returns a free port below the ephemeral range, which no outgoing connection can take. Its
// socket stays bound, so that a concurrent test cannot select the port while no member listens.
std::string allocate_address() {
  static uint16_t port = 10000 + std::random_device()() % 9000;
  while (true) {
    const sockaddr_in address{AF_INET, htons(++port), {htonl(INADDR_LOOPBACK)}};
    const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0) {
      const int enabled = 1;
      setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
      return fmt::format("127.0.0.1:{}", port);
    }
    close(descriptor);
  }
}

std::string format_counter(int counter) {
  metadata::Head head;
  head.set_sequence(counter);
  head.set_revision(counter);
  return head.SerializeAsString();
}

}  // namespace

void EtcdTest::SetUp() {
  directory = create_temporary_directory();
  const AuthorityFiles authority{directory / "authority.pem", directory / "authority.key"};
  const TlsFiles tls{directory / "trusted.pem", directory / "member.pem", directory / "member.key"};
  ASSERT_TRUE(create_authority("etcd test", authority));
  ASSERT_TRUE(issue_certificate(authority, {"member", Role::kManager, {"127.0.0.1"}}, tls));

  std::vector<EtcdMember> members;
  members.reserve(kMemberCount);
  for (uint32_t index = 0; index < kMemberCount; ++index) {
    members.push_back({fmt::format("etcd-{}", index), allocate_address(), allocate_address()});
  }
  for (uint32_t index = 0; index < kMemberCount; ++index) {
    const std::filesystem::path base = directory / members[index].name;
    std::filesystem::create_directory(base);
    options.at(index) = {index, members, tls, base / "data", base / "pid", base / "log", "test"};
    options.at(index).quota_bytes = quota_bytes;
    start_supervisor(index);
  }
  transport = Transport::create({.tls = tls}).value();
  store = create_etcd_store(*transport, options[0]).value();
  wait_for_all_voters();
  increment_counter();
}

void EtcdTest::TearDown() {
  if (transport) transport->stop();
  store.reset();
  supervisors = {};
  if (!HasFailure()) std::filesystem::remove_all(directory);
}

void EtcdTest::start_supervisor(uint32_t index) {
  auto supervisor = EtcdSupervisor::start(options.at(index));
  ASSERT_TRUE(supervisor) << supervisor.error().message;
  supervisors.at(index) = std::move(*supervisor);
}

pid_t EtcdTest::read_pid(uint32_t index) {
  pid_t pid = 0;
  std::ifstream(options.at(index).pid_file) >> pid;
  return pid;
}

void EtcdTest::send_signal(uint32_t index, int signal) {
  const pid_t pid = read_pid(index);
  ASSERT_GT(pid, 0);
  ASSERT_EQ(kill(pid, signal), 0);
}

bool EtcdTest::is_serving(uint32_t index) {
  return EtcdClusterClient(options[0]).read_head(options[0].members[index]).has_value();
}

void EtcdTest::wait_for_all_voters() {
  for (uint32_t index = 0; index < kMemberCount; ++index) {
    ASSERT_TRUE(wait_until([&] { return is_serving(index); })) << directory << index;
  }
}

bool EtcdTest::wait_until(const std::function<bool()>& is_done) {
  const auto deadline = std::chrono::steady_clock::now() + 90s;
  while (!is_done()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(20ms);
  }
  return true;
}

ReadResults EtcdTest::execute_transaction(const Transaction& transaction) {
  Result<ReadResults> results;
  EXPECT_TRUE(wait_until([&] {
    const auto promise = std::make_shared<std::promise<Result<ReadResults>>>();
    transport->run_exclusive([&] {
      store->execute(transaction,
                     [promise](auto result) { promise->set_value(std::move(result)); });
    });
    results = promise->get_future().get();
    return results.has_value();
  })) << results.error().message;
  return results.value_or(ReadResults(transaction.reads.size()));
}

void EtcdTest::increment_counter() {
  execute_transaction({.guard = {keys::kHead, format_counter(counter)},
                       .puts = {{keys::kHead, format_counter(counter + 1)}}});
  ++counter;
  expect_counter();
}

void EtcdTest::expect_counter() {
  const ReadResults expected_results = {{{keys::kHead, format_counter(counter)}}};
  EXPECT_EQ(execute_transaction({.reads = {{keys::kHead}}}), expected_results);
}

}  // namespace seamfs
