#include "server/service/peer_permissions.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

namespace seamfs::server {
namespace {

bool is_permitted(const CertificateInfo& certificate, const std::string& text) {
  ClusterMap map;
  map.revoked_certificates.insert(13);
  wire::Envelope header;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &header));
  return check_permissions(map, certificate, header).has_value();
}

TEST(PeerPermissionsTest, ReadOnlyCertificateMaySendNoChange) {
  for (const char* text : {
           "client_batch { requests { read {} } requests { flush {} } }",
           "client_batch { requests { lease {} } }",
           "client_batch { requests { lease { is_shared: true reclaimed_generation: 0 } } }",
           "client_batch { requests { report { leases { is_write: true } } } }",
           "client_batch { requests { lock { lock { kind: APPEND } } } }",
           "fragment_requests { requests { get {} } requests { put {} } }",
       }) {
    EXPECT_TRUE(is_permitted({}, text)) << text;
    EXPECT_FALSE(is_permitted({.is_read_only = true}, text)) << text;
  }
}

TEST(PeerPermissionsTest, RevokedCertificateMayNotRead) {
  for (const char* text :
       {"client_batch { requests { read {} } }", "fragment_requests { requests { get {} } }"}) {
    EXPECT_TRUE(is_permitted({.serial = 15, .is_read_only = true}, text)) << text;
    EXPECT_FALSE(is_permitted({.serial = 13}, text)) << text;
  }
}

TEST(PeerPermissionsTest, ServerMaySendOnlyAsItself) {
  const std::string text = "peer_message { sender { target: 65537 } }";
  EXPECT_TRUE(is_permitted({.name = "server-1"}, text));
  EXPECT_FALSE(is_permitted({.name = "server-11"}, text));
}

}  // namespace
}  // namespace seamfs::server
