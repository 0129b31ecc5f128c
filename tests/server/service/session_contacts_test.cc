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

}  // namespace
}  // namespace seamfs::server
