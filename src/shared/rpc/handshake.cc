#include "shared/rpc/handshake.h"

namespace seamfs::rpc {
namespace {

constexpr std::chrono::seconds kHandshakeTimeout{20};

}  // namespace

Handshake::Handshake(AsioLoop& loop, SSL_CTX& context, Greeting greeting,
                     Callback<AuthenticatedSocket> done)
    : loop_(loop),
      context_(context),
      greeting_(std::move(greeting)),
      done_(std::move(done)),
      timeout_(loop.get_context()),
      socket_(loop.get_context()) {}

void Handshake::start_as_client(const Peer& destination, const std::optional<Peer>& relay,
                                TicketCache& tickets) {
  if (!done_) return;
  if (relay) peers_.push_back(*relay);
  peers_.push_back(destination);
  tickets_ = &tickets;
  start_timeout();
  const auto connector = std::make_shared<TcpConnector>(
      loop_, std::bind_front(&Handshake::adopt_socket, shared_from_this()));
  connector_ = connector;
  connector->start(peers_.front().address);
}

void Handshake::start_as_server(FileDescriptor socket) {
  start_timeout();
  adopt_socket(std::move(socket));
}

void Handshake::cancel() {
  done_ = nullptr;
  timeout_.cancel();
  std::error_code ignored;
  std::ignore = socket_.close(ignored);
  if (const auto connector = connector_.lock()) connector->cancel();
}

void Handshake::start_timeout() {
  timeout_.expires_after(kHandshakeTimeout);
  timeout_.async_wait([this, self = shared_from_this()](std::error_code) {
    if (done_) finish(make_error(ETIMEDOUT, "no handshake within {} s", kHandshakeTimeout.count()));
  });
}

void Handshake::adopt_socket(Result<FileDescriptor> socket) {
  if (const Status status = watch_socket(socket_, std::move(socket)); !status) {
    return finish(std::unexpected(status.error()));
  }
  is_connected_ = true;
  start_tls();
  advance_tls();
}

void Handshake::start_tls() {
  if (peers_.empty()) {
    session_.emplace(context_, socket_.native_handle(), greeting_, std::nullopt);
    return;
  }
  Greeting greeting = greeting_;
  if (peers_.size() > 1) greeting.forward_address = peers_.back().address;
  session_.emplace(context_, socket_.native_handle(), std::move(greeting), peers_.front().role);
  const TicketCache::Offer offer = tickets_->make_offer(peers_.front().address);
  ticket_generation_ = offer.generation;
  session_->offer_ticket(offer.ticket);
}

void Handshake::advance_tls() {
  auto progress = session_->advance_handshake();
  while (progress == TlsSession::Progress::kDone && !peers_.empty()) {
    tickets_->store_ticket(peers_.front().address, session_->get_ticket(), ticket_generation_);
    peers_.pop_front();
    if (peers_.empty()) break;
    start_tls();
    progress = session_->advance_handshake();
  }
  if (!progress) return finish(std::unexpected(progress.error()));
  if (*progress == TlsSession::Progress::kDone) {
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
