#include "manager/etcd/summary_server.h"

#include <asio.hpp>
#include <asio/ssl.hpp>
#include <atomic>
#include <thread>

#include "shared/common/address.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;

constexpr size_t kMaxRequestBytes = 4096;
constexpr auto kConnectionTimeout = 3s;  // Above the longest timeout of a summary request.
constexpr auto kAcceptRetryDelay = 100ms;

std::string format_response(std::string_view status, std::string_view body) {
  return fmt::format("HTTP/1.1 {}\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{}", status,
                     body.size(), body);
}

Json encode_summary(const DataSummary& data) {
  return {{"term", data.log.position.term},
          {"index", data.log.position.index},
          {"last_revision", data.log.last_revision},
          {"committed_revision", data.log.committed_revision},
          {"revision_key", data.log.revision_key},
          {"is_catching_up", data.is_catching_up},
          {"is_restored", data.is_restored}};
}

class AsioSummaryServer : public SummaryServer {
 public:
  AsioSummaryServer(const EtcdOptions& options, const tcp::endpoint& endpoint,
                    const DataSummary& data)
      : body_(encode_summary(data).dump()),
        is_answered_(options.members.size()),
        acceptor_(context_, endpoint) {
    tls_.load_verify_file(options.tls.authority);
    tls_.use_certificate_chain_file(options.tls.certificate);
    tls_.use_private_key_file(options.tls.key, asio::ssl::context::pem);
    tls_.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
    SSL_CTX_set_num_tickets(tls_.native_handle(), 0);  // Sessions are not resumed.
    asio::co_spawn(context_, accept_connections(), asio::detached);
    thread_ = std::jthread([this] { context_.run(); });
  }
  ~AsioSummaryServer() override { context_.stop(); }

  bool take_read_flag(size_t reader_index) override {
    return is_answered_[reader_index].exchange(false);
  }

 private:
  using Stream = asio::ssl::stream<tcp::socket>;

  asio::awaitable<void> accept_connections() {
    asio::steady_timer timer(context_);
    while (true) {
      std::error_code error;
      const auto stream = std::make_shared<Stream>(context_, tls_);
      co_await acceptor_.async_accept(stream->next_layer(),
                                      asio::redirect_error(asio::use_awaitable, error));
      if (!error) {
        asio::co_spawn(context_, serve_connection(stream), asio::detached);
        continue;
      }
      timer.expires_after(kAcceptRetryDelay);
      co_await timer.async_wait(asio::use_awaitable);
    }
  }

  // An error throws, which closes the connection.
  asio::awaitable<void> serve_connection(std::shared_ptr<Stream> stream) {
    asio::steady_timer timer(context_, kConnectionTimeout);
    timer.async_wait(
        [stream](std::error_code error) { std::ignore = stream->next_layer().close(error); });
    stream->next_layer().set_option(tcp::no_delay(true));
    co_await stream->async_handshake(Stream::server, asio::use_awaitable);
    std::string request;
    co_await asio::async_read_until(*stream, asio::dynamic_buffer(request, kMaxRequestBytes),
                                    "\r\n\r\n", asio::use_awaitable);
    const std::string response =
        request.starts_with(fmt::format("GET {}", kSummaryPath))
            ? format_response("200 OK", body_)
            : format_response("503 Service Unavailable", "the etcd member waits for the others");
    co_await asio::async_write(*stream, asio::buffer(response), asio::use_awaitable);
    for (size_t index = 0; index < is_answered_.size(); ++index) {
      if (request.starts_with(fmt::format("GET {} ", make_summary_path(index)))) {
        is_answered_[index] = true;
      }
    }
    co_await stream->async_shutdown(asio::use_awaitable);
  }

  const std::string body_;
  std::vector<std::atomic<bool>> is_answered_;  // By member index.
  asio::ssl::context tls_{asio::ssl::context::tlsv13_server};
  asio::io_context context_;
  tcp::acceptor acceptor_;
  std::jthread thread_;
};

}  // namespace

std::string make_summary_path(size_t reader_index) {
  return fmt::format("{}?reader={}", kSummaryPath, reader_index);
}

std::optional<DataSummary> decode_summary(const Json& document) try {
  return DataSummary{.log = {.position = {document.at("term"), document.at("index")},
                             .last_revision = document.at("last_revision"),
                             .committed_revision = document.at("committed_revision"),
                             .revision_key = document.at("revision_key")},
                     .is_catching_up = document.at("is_catching_up"),
                     .is_restored = document.at("is_restored")};
} catch (const Json::exception&) {
  return std::nullopt;
}

Result<std::unique_ptr<SummaryServer>> SummaryServer::start(const EtcdOptions& options,
                                                            const DataSummary& data) try {
  const auto address =
      parse_address(options.get_listen_address(options.get_local_member().client_address));
  SEAMFS_RETURN_IF_ERROR(address);
  const tcp::endpoint endpoint(asio::ip::make_address(address->host), address->port);
  return std::make_unique<AsioSummaryServer>(options, endpoint, data);
} catch (const std::exception& error) {
  const auto* system_error = dynamic_cast<const std::system_error*>(&error);
  const bool is_in_use = system_error && system_error->code() == asio::error::address_in_use;
  return make_error(is_in_use ? EADDRINUSE : EINVAL, "cannot serve on etcd's client address {}: {}",
                    options.get_local_member().client_address, error.what());
}

}  // namespace seamfs
