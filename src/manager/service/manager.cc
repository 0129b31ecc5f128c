#include "manager/service/manager.h"

#include <spdlog/spdlog.h>

#include "manager/service/leader.h"
#include "manager/service/role_check.h"
#include "shared/common/escape.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kMaxGroupCount = 16384;  // A change of all groups fits one transaction.
constexpr size_t kMaxRequestBytes = 128 * kKiB;
constexpr Duration kIsolationCheckInterval = 250ms;
// If the servers are silent because they have failed, another leader does not help.
constexpr Duration kMinResignationInterval = 30s;

}  // namespace

class Manager::Implementation : private ConnectionHandler {
 public:
  Implementation(Runtime& runtime, Network& network, MetadataStore& store, ManagerOptions options)
      : network_(network),
        options_(std::move(options)),
        connections_(network),
        context_{runtime, store, connections_, options_, statistics_},
        election_(runtime, store, options_,
                  [this](const ElectionResult& result) { start_term(result); }),
        term_timer_(runtime) {}

  Status start() {
    if (options_.group_count == 0 || options_.group_count > kMaxGroupCount) {
      return make_error(EINVAL, "group_count={} must be from 1 to {}", options_.group_count,
                        kMaxGroupCount);
    }
    SEAMFS_RETURN_IF_ERROR(network_.listen(options_.listen_address, *this));
    network_.set_forwarding_policy(
        {.addresses = {options_.manager_addresses.begin(), options_.manager_addresses.end()}});
    election_.start(Duration::zero());
    return {};
  }

  [[nodiscard]] wire::ManagerStatistics get_statistics() const {
    return leader_ ? leader_->get_statistics() : statistics_;
  }

  [[nodiscard]] std::vector<wire::WriterStatus> list_stalled_writers() const {
    return leader_ ? leader_->list_stalled_writers() : std::vector<wire::WriterStatus>();
  }

 private:
  void handle_accept(ConnectionId connection, Role peer_role) override {
    connections_.insert(connection, peer_role);
    if (leader_) leader_->handle_accept();
  }

  void handle_close(ConnectionId connection, const Error& /*reason*/) override {
    connections_.erase(connection);
  }

  void handle_message(ReceivedMessage message) override {
    // A keepalive of ManagerLink.
    if (message.header.body_case() == wire::Envelope::BODY_NOT_SET) return;
    const uint64_t sequence = connections_.get_greeting_sequence(message.connection);
    if (message.header.manager_request().has_force_quorum() && message.peer_role == Role::kAdmin) {
      if (!leader_ && options_.force_store_quorum) options_.force_store_quorum();
      return;
    }
    const bool is_disk_reply =
        message.header.manager_request().has_disk_reply() && message.peer_role == Role::kServer;
    if (!leader_ || sequence == 0 || !message.header.has_manager_request() ||
        (!is_disk_reply && message.header.ByteSizeLong() > kMaxRequestBytes)) {
      return connections_.close(message.connection);
    }
    statistics_.set_requests_total(statistics_.requests_total() + 1);
    wire::ManagerRequest& request = *message.header.mutable_manager_request();
    const PeerIdentity* peer = network_.find_peer(message.connection);
    Status permission = check_role(request, message.peer_role);
    if (permission && peer != nullptr) permission = check_certificate(request, peer->certificate);
    if (peer != nullptr && leader_->is_revoked(peer->certificate.serial)) {
      permission = make_error(request.has_renew_session() ? ESHUTDOWN : EACCES,
                              "certificate {} is revoked", quote_bytes(peer->certificate.name));
    }
    if (permission) {
      PeerIdentity identity = peer != nullptr ? *peer : PeerIdentity();
      authenticate_actor(request, message.peer_role, identity);
      connections_.set_placement_hash(message.connection, request.placement_hash());
      connections_.set_certificate_expiry(message.connection, request.certificate_expiry_time());
      return leader_->enqueue_request(
          {message.connection, sequence, std::move(request), std::move(identity)});
    }
    wire::ManagerResponse response;
    response.set_request_id(request.request_id());
    encode_error(permission.error(), response.mutable_error());
    connections_.send(message.connection, std::move(response));
  }

  void start_term(const ElectionResult& result) {
    spdlog::info("manager {} leads: term={} revision={}", options_.index, result.head.term(),
                 result.head.revision());
    statistics_.set_term(result.head.term());
    leader_ = std::make_unique<Leader>(context_, result, [this](std::string reason) {
      term_timer_.start(Duration::zero(), [this, reason] { end_term(reason, Duration::zero()); });
    });
    check_isolation();
  }

  void check_isolation() {
    const TimePoint now = context_.runtime.get_time();
    if (now < next_resignation_time_ || !leader_->is_isolated()) {
      return term_timer_.start(kIsolationCheckInterval, [this] { check_isolation(); });
    }
    SEAMFS_COVER("manager.resigned");
    next_resignation_time_ = now + kMinResignationInterval;
    end_term("most servers do not reach it", kTakeoverTimeout);
  }

  void end_term(const std::string& reason, Duration election_delay) {
    spdlog::warn("manager {} no longer leads: {}", options_.index, reason);
    election_.record_head(leader_->get_committed_head());
    leader_.reset();
    connections_.close_greeted_connections();
    election_.start(election_delay);
  }

  Network& network_;
  const ManagerOptions options_;
  ConnectionTable connections_;
  wire::ManagerStatistics statistics_;
  const ManagerContext context_;
  Election election_;
  std::unique_ptr<Leader> leader_;
  Timer term_timer_;
  TimePoint next_resignation_time_ = TimePoint::min();
};

Manager::Manager(Runtime& runtime, Network& network, MetadataStore& store, ManagerOptions options)
    : implementation_(
          std::make_unique<Implementation>(runtime, network, store, std::move(options))) {}

Manager::~Manager() = default;

Status Manager::start() { return implementation_->start(); }

wire::ManagerStatistics Manager::get_statistics() const {
  return implementation_->get_statistics();
}

std::vector<wire::WriterStatus> Manager::list_stalled_writers() const {
  return implementation_->list_stalled_writers();
}

}  // namespace seamfs
