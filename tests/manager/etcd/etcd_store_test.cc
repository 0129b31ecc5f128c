#include <asio.hpp>
#include <csignal>

#include "manager/etcd/etcd_fixture.h"
#include "manager/service/storage/keys.h"

namespace seamfs {
namespace {

using EtcdStoreTest = EtcdTest;

TEST_F(EtcdStoreTest, AppliesGuardedWritesBeforeReads) {
  const KeyValue binary{std::string("a/\xff\0", 4), std::string("\0\x80", 2)};
  const RangeRead range{"a/", "a0", 2};
  EXPECT_EQ(execute_transaction({.guard = {"absent", ""},
                                 .puts = {binary, {"a/1", "x"}, {"a/2", "y"}},
                                 .reads = {range, {binary.key}, {"absent"}}}),
            (ReadResults{{{"a/1", "x"}, {"a/2", "y"}}, {binary}, {}}));
  EXPECT_EQ(execute_transaction({.guard = {"a/1", "x"}, .deletes = {"a/2"}, .reads = {range}}),
            (ReadResults{{{"a/1", "x"}, binary}}));

  for (const KeyValue& failing_guard : {KeyValue{"a/1", "y"}, {"a/1", ""}, {"absent", "x"}}) {
    EXPECT_EQ(execute_transaction({.guard = failing_guard, .deletes = {"a/1"}, .reads = {range}}),
              (ReadResults{{{"a/1", "x"}, binary}}));
  }
}

TEST_F(EtcdStoreTest, AcceptsTransactionNearTheLimits) {
  constexpr uint32_t kKeyCount = 20'000;
  Transaction transaction{.guard = {"absent", ""}, .reads = {{"k/", "k0", kKeyCount}}};
  for (uint32_t index = 0; index < kKeyCount; ++index) {
    transaction.puts.push_back({fmt::format("k/{:05}", index), std::string(250, 'v')});
  }
  EXPECT_TRUE(execute_transaction(transaction).at(0) == transaction.puts);
}

TEST_F(EtcdStoreTest, ContinuesWhileAnyMemberIsPaused) {
  for (uint32_t index = 0; index < kMemberCount; ++index) {
    send_signal(index, SIGSTOP);
    increment_counter();
    send_signal(index, SIGCONT);
    increment_counter();
  }
}

// Member 1 is replaced by a socket that never answers, so each request to it is a new connection.
TEST_F(EtcdStoreTest, ReadAfterAStalledHeadSkipsASilentMember) {
  asio::io_context context;
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  acceptor.non_blocking(true);
  const auto count_requests = [&acceptor] {
    size_t count = 0;
    for (std::error_code error; acceptor.accept(error).is_open();) ++count;
    return count;
  };
  EtcdOptions store_options = options[0];
  store_options.members[1].client_address =
      fmt::format("127.0.0.1:{}", acceptor.local_endpoint().port());
  const Transaction poll{.reads = {{keys::kHead}}};
  // A timeout of a healthy member also causes a request, and invalidates that attempt.
  EXPECT_TRUE(wait_until([&] {
    store = create_etcd_store(*transport, store_options).value();
    count_requests();
    const bool is_probed = wait_until([&] {
      execute_transaction(poll);
      return count_requests() > 0;
    });
    execute_transaction({.reads = {{"key"}, {keys::kHead}}});
    return is_probed && count_requests() == 0;
  }));
}

}  // namespace
}  // namespace seamfs
