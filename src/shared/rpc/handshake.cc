#include "shared/rpc/handshake.h"

namespace seamfs::rpc {
namespace {

constexpr std::chrono::seconds kHandshakeTimeout{20};

}  // namespace

Handshake::Handshake(EventLoop& loop, SSL_CTX& context, Greeting greeting,
                     Callback<AuthenticatedSocket> done)
    : context_(context),
      greeting_(greeting),
      done_(std::move(done)),
      resolver_(loop.get_context()),
      timeout_(loop.get_context()),
      socket_(loop.get_context()) {}

void Handshake::start_as_client(const std::string& address, Role expected_role,
                                TicketCache& tickets) {
  if (!done_) return;
  expected_role_ = expected_role;
  address_ = address;
  tickets_ = &tickets;
  start_timeout();
  const auto parsed = parse_address(address);
  if (!parsed) return finish(std::unexpected(parsed.error()));
  std::error_code error;
  const asio::ip::address ip_address = asio::ip::make_address(parsed->host, error);
  if (error) return resolve_host(*parsed);
  endpoints_.emplace_back(ip_address, parsed->port);
  connect_to_next_endpoint({});
}

void Handshake::start_as_server(FileDescriptor socket) {
  start_timeout();
  if (const Status status = watch_socket(std::move(socket)); !status) {
    return finish(std::unexpected(status.error()));
  }
  start_tls();
}

void Handshake::cancel() {
  done_ = nullptr;
  resolver_.cancel();
  timeout_.cancel();
  std::error_code ignored;
  std::ignore = socket_.close(ignored);
}

void Handshake::start_timeout() {
  timeout_.expires_after(kHandshakeTimeout);
  timeout_.async_wait([this, self = shared_from_this()](std::error_code) {
    if (done_) finish(make_error(ETIMEDOUT, "no handshake within {} s", kHandshakeTimeout.count()));
  });
}

void Handshake::resolve_host(const HostAndPort& address) {
  resolver_.async_resolve(
      address.host, std::to_string(address.port), asio::ip::resolver_base::numeric_service,
      [this, self = shared_from_this()](std::error_code error, const auto& entries) {
        if (!done_) return;
        for (const auto& entry : entries) endpoints_.push_back(entry.endpoint());
        connect_to_next_endpoint({EHOSTUNREACH, "cannot resolve the host: " + error.message()});
      });
}

void Handshake::connect_to_next_endpoint(Error last_error) {
  if (endpoints_.empty()) return finish(std::unexpected(std::move(last_error)));
  const Status started = watch_socket(start_connecting(endpoints_.front()));
  endpoints_.pop_front();
  if (!started) return connect_to_next_endpoint(started.error());
  socket_.async_wait(DescriptorWatcher::wait_write,
                     [this, self = shared_from_this()](std::error_code) {
                       if (!done_) return;
                       const Status connected = get_connect_status(socket_.native_handle());
                       connected ? start_tls() : connect_to_next_endpoint(connected.error());
                     });
}

Status Handshake::watch_socket(Result<FileDescriptor> socket) {
  SEAMFS_RETURN_IF_ERROR(socket);
  std::error_code error;
  std::ignore = socket_.close(error);
  std::ignore = socket_.assign(socket->get(), error);
  if (error) return make_error(error.value(), "{}", error.message());
  socket->release();
  return {};
}

void Handshake::start_tls() {
  session_.emplace(context_, socket_.native_handle(), greeting_, expected_role_);
  is_connected_ = true;
  if (tickets_ != nullptr) {
    const TicketCache::Offer offer = tickets_->make_offer(address_);
    ticket_generation_ = offer.generation;
    session_->offer_ticket(offer.ticket);
  }
  advance_tls();
}

void Handshake::advance_tls() {
  const auto progress = session_->advance_handshake();
  if (!progress) return finish(std::unexpected(progress.error()));
  if (*progress == TlsSession::Progress::kDone) {
    if (tickets_ != nullptr) {
      tickets_->store_ticket(address_, session_->get_ticket(), ticket_generation_);
    }
    return finish(
        AuthenticatedSocket{FileDescriptor(socket_.release()), session_->get_parameters()});
  }
  socket_.async_wait(*progress == TlsSession::Progress::kNeedsRead ? DescriptorWatcher::wait_read
                                                                   : DescriptorWatcher::wait_write,
                     [this, self = shared_from_this()](std::error_code) {
                       if (done_) advance_tls();
                     });
}

void Handshake::finish(Result<AuthenticatedSocket> result) {
  Callback<AuthenticatedSocket> done = std::move(done_);
  cancel();
  done(std::move(result));
}

}  // namespace seamfs::rpc
