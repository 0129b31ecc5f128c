#include "server/service/server_fixture.h"
#include "shared/protocol/conversions.h"
#include "shared/protocol/error_codes.h"
#include "shared/stripe/fragment_client.h"

namespace seamfs::server {
namespace {

using ReferenceTest = ServerFixture;

// The search for references assumes that chunks which the file lacked cannot get one (S5).
TEST_F(ReferenceTest, CloseOfSeveralChunksRefusesReferencesWhileItWaitsForTheIndex) {
  constexpr StripeId kStripe = (uint64_t{1} << 32) + 1;
  wire::MapUpdate update;
  update.add_stripe_sets()->set_id(0);
  manager.publish(std::move(update));
  ProtocolClient& writer = connect_client();
  writer.acquire({0, kChunkBytes});
  writer.acquire({kChunkBytes, 2 * kChunkBytes});
  const auto flush_extents = [&](const ExtentList& extents) {
    wire::DataRequest request;
    BufferList payload;
    encode_extents(extents, request.mutable_flush()->mutable_extents(), payload);
    request.mutable_flush()->set_stripe_revision(manager.get_map().revision);
    return writer.send(std::move(request), std::move(payload));
  };
  for (uint64_t begin = 0; begin < 32 * kKiB; begin += kKiB) {
    ExtentList extents;
    for (uint64_t offset = begin; offset < begin + kKiB; offset += 2) {
      extents.push_back(copy_to_extents(offset, std::as_bytes(std::span("")))[0]);
    }
    ASSERT_EQ(writer.get_error(flush_extents(extents)), 0);
  }
  simulation.run_for(1s);
  // After this read, the store delays the next query of the fragmented chunk by 0.8 s.
  writer.read({0, kChunkBytes});
  simulation.run_for(100ms);

  simulation::SimulatedNode& node = simulation.add_node("server-3", Role::kServer);
  stripe::FragmentClient fragments(node.get_runtime(), node.get_network(), manager.get_map());
  std::optional<bool> is_closed;
  node.get_runtime().run_exclusive([&] {
    wire::FragmentRequest request = stripe::make_fragment_request({0, kInode, kStripe}, 0);
    request.mutable_close()->set_group_epoch(manager.get_map().groups.at(0).epoch());
    encode_range({0, 2 * kChunkBytes}, request.mutable_close()->mutable_range());
    fragments.submit(get_primary(), std::move(request),
                     [&](const auto& reply) { is_closed = reply.has_value(); });
  });
  simulation.run_for(100ms);
  const uint64_t flush_id =
      flush_extents({{kChunkBytes, {}, 0, {.stripe = kStripe, .stored_bytes = 4, .length = 4}}});
  EXPECT_EQ(is_closed, std::nullopt);
  simulation.run_for(2s);
  EXPECT_EQ(is_closed, true);
  EXPECT_EQ(writer.get_error(flush_id), kStripeClosed);
  node.get_runtime().run_exclusive([&] { fragments.stop(); });
}

}  // namespace
}  // namespace seamfs::server
