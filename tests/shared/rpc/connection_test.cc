#include "shared/rpc/connection.h"

#include <gtest/gtest.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>

namespace seamfs::rpc {
namespace {

// Another thread may write the command at once, and a refusal of an unknown channel is ignored.
TEST(ConnectionTest, RegistersAChannelBeforeItsOpenCommandCanBeWritten) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()), 0);
  const FileDescriptor peer(descriptors[1]);
  EventLoop loop("test");
  loop.stop();
  const auto connection = std::make_shared<Connection>(loop, /*is_shared=*/true);
  connection->start(AuthenticatedSocket{.socket = FileDescriptor(descriptors[0])});
  const auto write_and_count_bytes = [&] {
    connection->write_directly();
    int byte_count = 0;
    EXPECT_EQ(ioctl(peer.get(), FIONREAD, &byte_count), 0);
    return byte_count;
  };

  // The second channel has the same number, so its registration calls the first one's deleter.
  Channel first(1, 1, connection, nullptr, /*grants_credit=*/false);
  int bytes_at_registration = 0;
  const auto record_bytes = [&](Channel* /*channel*/) {
    bytes_at_registration = write_and_count_bytes();
  };
  connection->request_open(std::shared_ptr<Channel>(&first, record_bytes), 0);
  const int command_bytes = write_and_count_bytes();
  ASSERT_GT(command_bytes, 0);
  connection->request_open(
      std::make_shared<Channel>(2, 1, connection, nullptr, /*grants_credit=*/false), 0);
  EXPECT_EQ(bytes_at_registration, command_bytes);
  EXPECT_EQ(write_and_count_bytes(), 2 * command_bytes);
}

}  // namespace
}  // namespace seamfs::rpc
