#include "shared/rpc/tcp_connector.h"

namespace seamfs::rpc {

Status watch_socket(DescriptorWatcher& watcher, Result<FileDescriptor> socket) {
  SEAMFS_RETURN_IF_ERROR(socket);
  std::error_code error;
  std::ignore = watcher.close(error);
  std::ignore = watcher.assign(socket->get(), error);
  if (error) return make_error(error.value(), "{}", error.message());
  socket->release();
  return {};
}

void TcpConnector::start(const std::string& address) {
  const auto parsed = parse_address(address);
  if (!parsed) return finish(std::unexpected(parsed.error()));
  std::error_code error;
  const asio::ip::address ip_address = asio::ip::make_address(parsed->host, error);
  if (error) return resolve_host(*parsed);
  endpoints_.emplace_back(ip_address, parsed->port);
  connect_to_next_endpoint({});
}

void TcpConnector::cancel() {
  done_ = nullptr;
  resolver_.cancel();
  std::error_code ignored;
  std::ignore = socket_.close(ignored);
}

void TcpConnector::resolve_host(const HostAndPort& address) {
  resolver_.async_resolve(
      address.host, std::to_string(address.port), asio::ip::resolver_base::numeric_service,
      [this, self = shared_from_this()](std::error_code error, const auto& entries) {
        if (!done_) return;
        for (const auto& entry : entries) endpoints_.push_back(entry.endpoint());
        connect_to_next_endpoint({EHOSTUNREACH, "cannot resolve the host: " + error.message()});
      });
}

void TcpConnector::connect_to_next_endpoint(Error last_error) {
  if (endpoints_.empty()) return finish(std::unexpected(std::move(last_error)));
  const Status started = watch_socket(socket_, start_connecting(endpoints_.front()));
  endpoints_.pop_front();
  if (!started) return connect_to_next_endpoint(started.error());
  socket_.async_wait(DescriptorWatcher::wait_write,
                     [this, self = shared_from_this()](std::error_code) {
                       if (!done_) return;
                       const Status connected = get_connect_status(socket_.native_handle());
                       if (!connected) return connect_to_next_endpoint(connected.error());
                       finish(FileDescriptor(socket_.release()));
                     });
}

void TcpConnector::finish(Result<FileDescriptor> result) {
  Callback<FileDescriptor> done = std::move(done_);
  cancel();
  done(std::move(result));
}

}  // namespace seamfs::rpc
