#include "simulation/cluster/recovery_command.h"

#include "shared/protocol/conversions.h"

namespace seamfs::simulation {

RecoveryCommand::RecoveryCommand(SimulatedCluster& cluster)
    : node_(cluster.add_node("recovery-operator", Role::kAdmin)),
      link_(node_.get_runtime(), node_.get_network(),
            cluster.get_options().client.manager_addresses, *this),
      poll_timer_(node_.get_runtime()) {}

void RecoveryCommand::start(Options options, Callback<wire::RecoveryReport> callback) {
  options_ = std::move(options);
  callback_ = std::move(callback);
  is_uploaded_ = false;
  node_.get_runtime().run_exclusive([this] {
    nonce_ = node_.get_runtime().generate_random();
    link_.start();
    send_request();
  });
}

void RecoveryCommand::send_request() {
  poll_timer_.start(std::chrono::milliseconds(200), [this] { send_request(); });
  wire::ManagerRequest request;
  request.set_request_id(nonce_);
  if (!options_.backup_file.empty() && !is_uploaded_) {
    request.mutable_upload_backup()->set_data(options_.backup_file);
    request.mutable_upload_backup()->set_is_last(true);
  } else {
    request.mutable_recover()->set_nonce(nonce_);
    request.mutable_recover()->set_uses_upload(is_uploaded_);
    request.mutable_recover()->set_accepts_loss(options_.accepts_loss);
  }
  link_.send(std::move(request));
}

void RecoveryCommand::handle_manager_response(wire::ManagerResponse response) {
  if (response.request_id() != nonce_ || response.error().code() == EAGAIN) return;
  if (!response.has_error() && !response.has_recovery_report()) {
    is_uploaded_ = true;
    return;
  }
  poll_timer_.cancel();
  link_.stop();
  auto callback = std::exchange(callback_, nullptr);
  if (response.has_error()) return callback(std::unexpected(decode_error(response.error())));
  callback(response.recovery_report());
}

}  // namespace seamfs::simulation
