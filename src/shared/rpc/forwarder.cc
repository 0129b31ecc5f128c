#include "shared/rpc/forwarder.h"

#include <asio/steady_timer.hpp>
#include <asio/write.hpp>

#include "shared/common/buffer.h"
#include "shared/rpc/tcp_connector.h"

namespace seamfs::rpc {
namespace {

constexpr std::chrono::seconds kConnectTimeout{3};
constexpr size_t kBufferBytes = 256 * kKiB;

// Holds a buffer only while it writes, and reads nothing in that direction meanwhile.
class Forwarder : public std::enable_shared_from_this<Forwarder> {
 public:
  explicit Forwarder(AsioLoop& loop)
      : loop_(loop),
        client_(loop.get_context()),
        destination_(loop.get_context()),
        timeout_(loop.get_context()) {}

  void start(FileDescriptor client_socket, const std::string& address) {
    if (!watch_socket(client_, std::move(client_socket))) return;
    const auto connector = std::make_shared<TcpConnector>(
        loop_, [this, self = shared_from_this()](Result<FileDescriptor> socket) {
          timeout_.cancel();
          if (!watch_socket(destination_, std::move(socket))) return;
          copy_bytes(client_, destination_);
          copy_bytes(destination_, client_);
        });
    timeout_.expires_after(kConnectTimeout);
    timeout_.async_wait([connector](std::error_code) { connector->cancel(); });
    connector->start(address);
  }

 private:
  void copy_bytes(DescriptorWatcher& source, DescriptorWatcher& sink) {
    source.async_wait(DescriptorWatcher::wait_read,
                      [this, self = shared_from_this(), &source, &sink](std::error_code error) {
                        error ? close_sockets() : transfer_bytes(source, sink);
                      });
  }

  void transfer_bytes(DescriptorWatcher& source, DescriptorWatcher& sink) {
    Buffer buffer = Buffer::allocate(kBufferBytes);
    std::byte* bytes = buffer.get_mutable_bytes().data();
    const ssize_t size = read(source.native_handle(), bytes, kBufferBytes);
    if (size < 0 && errno == EAGAIN) return copy_bytes(source, sink);
    if (size <= 0) return close_sockets();
    asio::async_write(sink, asio::const_buffer(bytes, size),
                      [this, self = shared_from_this(), buffer = std::move(buffer), &source, &sink](
                          std::error_code error, size_t /*size*/) {
                        error ? close_sockets() : copy_bytes(source, sink);
                      });
  }

  void close_sockets() {
    std::error_code ignored;
    std::ignore = client_.close(ignored);
    std::ignore = destination_.close(ignored);
  }

  AsioLoop& loop_;
  DescriptorWatcher client_;
  DescriptorWatcher destination_;
  asio::steady_timer timeout_;
};

}  // namespace

void forward_socket(AsioLoop& loop, FileDescriptor client_socket, const std::string& address) {
  std::make_shared<Forwarder>(loop)->start(std::move(client_socket), address);
}

}  // namespace seamfs::rpc
