// A recovery that lacks a server which no present disk knows (M5).

#include <gtest/gtest-spi.h>

#include "scenarios/metadata_recovery_fixture.h"

namespace seamfs::simulation {
namespace {

// A known issue, which is expected to fail. See journal/decisions/deletion-proofs-in-managers.md.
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
  const bool serves_old_bytes = recover_and_reconnect() && verify_file("survey", 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(serves_old_bytes), "serves_old_bytes");
}

}  // namespace
}  // namespace seamfs::simulation
