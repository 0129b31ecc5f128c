// A recovery that lacks a server which no present disk knows (M5).

#include <gmock/gmock.h>

#include "scenarios/metadata_recovery_fixture.h"

namespace seamfs::simulation {
namespace {

TEST_F(MetadataRecoveryTest, RecoveryWithoutOneKnownAndOneNewServerServesNoOldBytes) {
  save_file("survey", 1);
  cluster.run_for(5s);
  for (const size_t server : {1, 2}) cluster.stop_server(server);
  cluster.start_server(3);
  cluster.run_for(90s);
  save_file("survey", 2);
  for (const size_t server : {0, 3}) cluster.stop_server(server);
  lose_store();
  for (const size_t server : {1, 2}) cluster.start_server(server);
  const auto refusal = run_recovery();
  ASSERT_EQ(get_error_code(refusal), ENXIO);
  EXPECT_THAT(refusal.error().message, testing::HasSubstr("missing: disk 0 of server-0."));
  // Its map names the new server.
  cluster.start_server(0);
  cluster.run_for(3s);
  EXPECT_EQ(get_error_code(run_recovery()), ENXIO);
  cluster.start_server(3);
  cluster.run_for(3s);
  ASSERT_OK(recover_and_reconnect());
  ASSERT_OK(verify_file("survey", 2));
}

}  // namespace
}  // namespace seamfs::simulation
