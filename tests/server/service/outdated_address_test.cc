#include "client/data/routing/server_link.h"
#include "server/service/server_fixture.h"
#include "shared/stripe/fragment_client.h"

namespace seamfs::server {
namespace {

// The sender's map gives `moved_target` the address of the primary.
class OutdatedAddressTest : public ServerFixture,
                            public SessionView,
                            public client::ServerLink::Listener {
 public:
  OutdatedAddressTest() {
    map.targets.at(moved_target).set_address(map.targets.at(get_primary()).address());
  }

  [[nodiscard]] SessionId get_id() const override { return sender.session; }
  [[nodiscard]] Revision get_creation_revision() const override { return map.revision; }
  [[nodiscard]] uint64_t get_signature() const override { return 0; }
  [[nodiscard]] const ClusterMap& get_map() const override { return map; }
  void handle_forwarded_map(const wire::MapUpdate& /*snapshot*/) override {}
  void handle_refusal() override {}
  void record_loss(InodeId /*inode*/, ByteRange /*range*/, const Error& /*error*/) override {}
  void query_quota(InodeId /*inode*/, Callback<bool> /*callback*/) override {}
  void record_latency(Phase /*phase*/, TimePoint /*start_time*/) override {}
  void handle_connect(TargetId /*server*/) override {}
  void handle_batch(TargetId /*server*/, const wire::ServerBatch& /*batch*/,
                    Buffer /*payload*/) override {}
  [[nodiscard]] uint64_t get_lease_generation() const override { return 0; }

 protected:
  ProtocolClient& sender = connect_client();
  ClusterMap map = manager.get_map();
  TargetId moved_target = (get_primary() + 1) % kReplicaCount;
};

TEST_F(OutdatedAddressTest, AnotherTargetDoesNotAnswerFragmentRequests) {
  for (const Role role : {Role::kClient, Role::kServer}) {
    auto& node = add_client(0, role).node;
    stripe::FragmentClient fragments(node.get_runtime(), node.get_network(), map);
    std::map<TargetId, bool> is_answered;
    node.get_runtime().run_exclusive([&] {
      for (const TargetId target : {get_primary(), moved_target}) {
        wire::FragmentRequest request;
        request.mutable_get();
        fragments.submit(target, request,
                         [&is_answered, target](const Result<stripe::FragmentReply>& reply) {
                           is_answered[target] = reply || reply.error().code != EHOSTUNREACH;
                         });
      }
    });
    simulation.run_for(1s);
    node.get_runtime().run_exclusive([&] { fragments.stop(); });
    EXPECT_TRUE(is_answered.at(get_primary()));
    EXPECT_FALSE(is_answered.at(moved_target));
  }
}

TEST_F(OutdatedAddressTest, HelloForAnotherTargetFencesNoConnection) {
  Runtime& runtime = sender.node.get_runtime();
  for (const TargetId target : {moved_target, get_primary()}) {
    client::ServerLink link(runtime, sender.node.get_network(), *this, *this, target);
    for (uint64_t generation = 0; generation <= sender.generation; ++generation) {
      runtime.run_exclusive([&] { link.connect(); });
      simulation.run_for(100ms);
    }
    runtime.run_exclusive([&] { link.disconnect(); });
    EXPECT_EQ(sender.is_closed, target == get_primary());
  }
}

}  // namespace
}  // namespace seamfs::server
