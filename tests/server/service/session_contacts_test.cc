#include "server/service/session_contacts.h"

#include <gtest/gtest.h>

#include "simulation/runtime/simulation.h"

namespace seamfs::server {
namespace {

using namespace std::chrono_literals;

TEST(SessionContactsTest, LateMessageRefutesSilenceOnlyForTheTimeout) {
  constexpr SessionId kSession = 2;
  simulation::Simulation simulation(1);
  ClusterMap map{.revision = 7};
  map.sessions[kSession].set_timeout_ms(10'000);
  map.sessions[kSession].set_silent_revision(map.revision);
  SessionContacts contacts(simulation.add_node("server", Role::kServer).get_runtime(), map);
  EXPECT_TRUE(contacts.is_marked_silent(kSession));

  contacts.record_message(kSession);
  contacts.count_interval(9s, true);
  EXPECT_FALSE(contacts.is_marked_silent(kSession));
  contacts.count_interval(2s, true);
  EXPECT_TRUE(contacts.is_marked_silent(kSession));

  map.sessions[kSession].clear_silent_revision();
  EXPECT_FALSE(contacts.is_marked_silent(kSession));
}

TEST(SessionContactsTest, SuspicionCountsOnlyWithoutManagerAndRelay) {
  constexpr SessionId kSession = 2;
  simulation::Simulation simulation(1);
  ClusterMap map{.revision = 7};
  map.sessions[kSession].set_timeout_ms(10'000);
  SessionContacts contacts(simulation.add_node("server", Role::kServer).get_runtime(), map);
  contacts.suspect_session(kSession);
  contacts.count_interval(30s, /*is_manager_responsive=*/true);
  EXPECT_FALSE(contacts.is_silent(kSession));
  contacts.count_interval(9s, /*is_manager_responsive=*/false);
  EXPECT_TRUE(contacts.is_silent(kSession));

  wire::PeerHeartbeatReply reply;
  reply.add_live_sessions(kSession);
  contacts.record_relayed_contacts(reply);
  contacts.count_interval(9s, /*is_manager_responsive=*/false);
  EXPECT_FALSE(contacts.is_silent(kSession));
  contacts.count_interval(2s, /*is_manager_responsive=*/false);
  EXPECT_TRUE(contacts.is_silent(kSession));
}

}  // namespace
}  // namespace seamfs::server
