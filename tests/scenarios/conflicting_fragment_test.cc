// A modified client adds fragments to the committed stripes of its own live session (M14).
#include "scenarios/scenario.h"
#include "shared/protocol/conversions.h"
#include "shared/stripe/fragment_client.h"
#include "simulation/runner/replica_checker.h"

namespace seamfs::simulation {
namespace {

constexpr size_t kServerCount = 9;
constexpr uint64_t kStripeCount = 6;
constexpr uint64_t kStripeBytes = 2 * kKiB;  // Two data fragments, so some members have none.

enum class Forgery { kSameChecksum, kOtherBytes, kParity, kManifest, kWiderShape, kNone };

class ConflictingFragmentTest : public testing::TestWithParam<Forgery> {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options{.server_count = kServerCount, .client_count = 2};
    options.manager.group_count = 1;
    options.manager.stripes.min_stripe_bytes = options.manager.stripes.min_fragment_bytes = kKiB;
    options.server.collection.grace_time = 10s;
    options.server.collection.conversion_delay = 1h;  // A conversion would merge the stripes.
    return options;
  }

  void SetUp() override {
    protection_request.set_inode(file.get_inode().id());
    cluster.add_message_observer([this](const MessageView& message) {
      for (const auto& put : message.header.fragment_requests().requests()) {
        if (put.has_put()) original_puts.try_emplace(put.stripe(), put);
      }
    });
    for (uint64_t index = 0; index < kStripeCount; ++index) {
      ASSERT_OK(save_range(file, {index * kStripeBytes, (index + 1) * kStripeBytes}));
    }
  }
  void TearDown() override {
    node.get_runtime().run_exclusive([this] { client.stop(); });
  }

  static std::string get_bytes(const Extent& extent) {
    return {reinterpret_cast<const char*>(extent.data.data()), extent.data.size()};
  }
  static void set_bytes(Extent& extent, const std::string& bytes) {
    extent = copy_to_extents(extent.offset, std::as_bytes(std::span(bytes))).at(0);
  }

  static void forge_fragment(stripe::FragmentShape& shape, ExtentList& extents) {
    std::string bytes = get_bytes(extents.front());
    if (GetParam() == Forgery::kSameChecksum || GetParam() == Forgery::kParity) {
      bytes = make_checksum_collision(bytes, 100);
    } else if (GetParam() == Forgery::kOtherBytes) {
      bytes[100] = '\0';
    } else if (GetParam() == Forgery::kManifest) {
      wire::StripeManifest manifest = stripe::parse_manifest(extents.back().data).value();
      for (uint64_t& offset : *manifest.mutable_offsets()) offset += 64 * kKiB;
      set_bytes(extents.back(), manifest.SerializeAsString());
    } else if (GetParam() == Forgery::kWiderShape) {
      shape = {.index = 10, .data_count = 10, .parity_count = 2};
    }
    set_bytes(extents.front(), bytes);
  }

  // Gives a forged fragment to the first, the last or all of the members without one.
  void add_fragments(const stripe::StripeAddress& address,
                     const std::vector<StoredFragment>& fragments) {
    const uint32_t index = GetParam() == Forgery::kParity ? fragments[0].shape.data_count : 0;
    const StoredFragment& original = *std::ranges::find(
        fragments, index, [](const StoredFragment& fragment) { return fragment.shape.index; });
    stripe::FragmentShape shape = original.shape;
    ExtentList extents = original.data.value().extents;
    forge_fragment(shape, extents);
    std::vector<TargetId> targets;
    for (TargetId target = 0; target < kServerCount; ++target) {
      if (std::ranges::count(fragments, target, &StoredFragment::holder) == 0) {
        targets.push_back(target);
      }
    }
    ASSERT_FALSE(targets.empty());
    if (address.stripe % 3 == 0) targets = {targets.front()};
    if (address.stripe % 3 == 1) targets = {targets.back()};
    for (const TargetId target : targets) {
      wire::FragmentRequest request = original_puts.at(address.stripe);
      stripe::encode_shape(shape, request.mutable_put()->mutable_shape());
      request.mutable_put()->clear_extents();
      BufferList payload;
      encode_extents(extents, request.mutable_put()->mutable_extents(), payload);
      const PendingCall<stripe::FragmentReply> call(cluster);
      node.get_runtime().run_exclusive(
          [&] { client.submit(target, request, call.make_callback(), payload); });
      ASSERT_OK(call.wait_for_result());
    }
  }

  Status verify_on_new_client() {
    SEAMFS_RETURN_IF_ERROR(cluster.connect_client(1));
    ScriptedFile reader(cluster, 1, "survey");
    return verify_range(reader, {0, kStripeCount * kStripeBytes});
  }

  void protect_and_forge() {
    ASSERT_OK(execute_call(cluster, 0, protection_request));
    cluster.run_for(3s);
    const StoredStripes stripes = read_stored_stripes(cluster);
    ASSERT_EQ(stripes.size(), kStripeCount);
    for (const auto& [address, fragments] : stripes) add_fragments(address, fragments);
    ASSERT_OK(verify_on_new_client());
    cluster.run_for(30s);
    ASSERT_OK(verify_on_new_client());
    // An identical copy, as after a resend, causes no rewrite.
    for (const auto& [address, fragments] : read_stored_stripes(cluster)) {
      EXPECT_EQ(stripes.contains(address), GetParam() == Forgery::kNone);
    }
    ASSERT_OK(check_replicas(cluster));
    cluster.stop_server(stripes.begin()->second.front().holder);
    ASSERT_OK(verify_on_new_client());
  }

  SimulatedCluster cluster{make_options()};
  const Status connection_status = cluster.connect_clients();
  ScriptedFile file{cluster, 0, "survey"};
  SimulatedNode& node = cluster.add_node("modified-client", Role::kClient);
  stripe::FragmentClient client{node.get_runtime(), node.get_network(), cluster.get_map()};
  wire::NamespaceRequest protection_request;
  std::map<StripeId, wire::FragmentRequest> original_puts;
};

TEST_P(ConflictingFragmentTest, WriteOnceFileKeepsItsBytes) {
  protection_request.mutable_set_protection()->set_is_protected(true);
  protection_request.mutable_set_protection()->set_is_write_once(true);
  protect_and_forge();
}

TEST_P(ConflictingFragmentTest, SealedFileKeepsItsBytes) {
  protection_request.mutable_set_protection()->set_is_sealed(true);
  protect_and_forge();
}

INSTANTIATE_TEST_SUITE_P(Forgeries, ConflictingFragmentTest,
                         testing::Values(Forgery::kSameChecksum, Forgery::kOtherBytes,
                                         Forgery::kParity, Forgery::kManifest, Forgery::kWiderShape,
                                         Forgery::kNone));

}  // namespace
}  // namespace seamfs::simulation
