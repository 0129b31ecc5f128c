#include "tools/admin/admin_connection.h"

#include <thread>

#include "shared/protocol/conversions.h"

namespace seamfs {

Result<std::unique_ptr<AdminConnection>> AdminConnection::create(
    const std::filesystem::path& cluster_file) {
  const auto config = load_client_config(cluster_file);
  SEAMFS_RETURN_IF_ERROR(config);
  auto transport = Transport::create(config->transport);
  SEAMFS_RETURN_IF_ERROR(transport);
  return std::make_unique<AdminConnection>(std::move(*transport), config->client);
}

AdminConnection::AdminConnection(std::unique_ptr<Transport> transport, const ClientOptions& options)
    : transport_(std::move(transport)),
      manager_addresses_(options.manager_addresses),
      link_(*transport_, *transport_, options.manager_addresses, *this),
      default_timeout_(options.connect_timeout) {
  actor_.set_node_name(options.node_name);
  actor_.set_process_id(options.process_id);
  actor_.set_uid(options.uid);
  transport_->run_exclusive([this] { link_.start(); });
}

AdminConnection::~AdminConnection() { transport_->stop(); }

Result<wire::ManagerResponse> AdminConnection::call(wire::ManagerRequest request,
                                                    std::optional<Duration> timeout) {
  std::future<wire::ManagerResponse> future;
  *request.mutable_actor() = actor_;
  transport_->run_exclusive([&] {
    request.set_request_id(++last_request_id_);
    request_ = request;
    response_ = {};
    future = response_.get_future();
    is_request_sent_ = link_.is_connected();
    link_.send(request);
  });
  if (future.wait_for(timeout.value_or(default_timeout_)) != std::future_status::ready) {
    Error error{ETIMEDOUT, "the leading manager does not answer"};
    transport_->run_exclusive([&] {
      request_.reset();
      if (!link_.is_connected()) error = link_.get_connect_error();
    });
    return std::unexpected(error);
  }
  wire::ManagerResponse response = future.get();
  if (response.has_error()) return std::unexpected(decode_error(response.error()));
  return response;
}

Result<wire::ManagerResponse> AdminConnection::apply_durable_change(
    const wire::ManagerRequest& request) {
  const auto deadline = std::chrono::steady_clock::now() + kRetryTimeout;
  auto response = call(request);
  while (!response && response.error().code == EAGAIN &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kRetryInterval);
    response = call(request);
  }
  bool is_sent = false;
  transport_->run_exclusive([&] { is_sent = is_request_sent_; });
  if (response || response.error().code != ETIMEDOUT || !is_sent) return response;
  return make_error(ETIMEDOUT,
                    "the change may be in effect, but the servers have not stored it, so `seamfs "
                    "recover` would undo it: {} when a manager and two servers run",
                    request.has_accept_loss() ? "see `seamfs status`" : "repeat the command");
}

Result<wire::ClusterStatus> AdminConnection::get_status(std::optional<Duration> timeout) {
  wire::ManagerRequest request;
  request.mutable_get_status();
  const auto response = call(request, timeout);
  SEAMFS_RETURN_IF_ERROR(response);
  return response->status();
}

void AdminConnection::handle_manager_connect() {
  if (!request_) return;
  // A second AcceptLoss would give up the missing disks, and not report the effect of the first.
  if (!std::exchange(is_request_sent_, true) || !request_->has_accept_loss()) {
    link_.send(*request_);
    return;
  }
  wire::ManagerResponse response;
  response.set_request_id(request_->request_id());
  encode_error({ECONNRESET,
                "the connection to the leading manager ended, so the loss may have been accepted: "
                "see `seamfs status` before you repeat the command"},
               response.mutable_error());
  handle_manager_response(std::move(response));
}

void AdminConnection::handle_manager_response(wire::ManagerResponse response) {
  if (!request_ || response.request_id() != request_->request_id()) return;
  request_.reset();
  response_.set_value(std::move(response));
}

}  // namespace seamfs
