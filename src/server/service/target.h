#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "server/fragments/maintenance/stripe_locator.h"
#include "server/fragments/service/fragment_service.h"
#include "server/service/contact_relay.h"
#include "server/service/disk.h"
#include "server/service/files/write_once.h"
#include "server/service/performance_monitor.h"
#include "server/service/primary.h"

namespace seamfs::server {

// One disk of a storage server: its store, its replicas, the primary's side of data.proto, and
// the connections that clients and peers open to it. It shares no state with other targets.
// Every method except the constructor and destructor requires the lock of its own runtime.
class Target final : private ConnectionHandler,
                     private ManagerSession::Observer,
                     private ClientTable::Observer {
 public:
  // Called under the target's lock.
  struct Observer {
    // The first request is a heartbeat, and shows that the target has started.
    std::function<void(wire::ManagerRequest)> send_to_manager;
    // The target has stopped for the rest of the process's life.
    std::function<void(const Error&)> handle_failure;
  };

  Target(TargetId id, TargetResources resources, const ServerOptions& options, Observer observer);

  // Opens the store and listens.
  void start();
  // To be called once per heartbeat interval, after the target has started.
  void run_periodic_work();
  ManagerSession& get_manager_session() { return manager_; }
  // Halts the executor, because a store call that has failed returns a meaningless result.
  void stop_after_error(const Error& error);

 private:
  Status start_serving();
  Status verify_client_request(ConnectionId connection, const wire::FragmentRequest& request);
  Status start_reference_request(const wire::FragmentRequest& request, ExtentList extents,
                                 Callback<wire::FragmentResponse> callback) {
    return primary_->start_reference_request(request, std::move(extents), std::move(callback));
  }
  Status submit_conversion(Mutation mutation, Revision stripe_revision, Callback<void> callback) {
    return primary_->submit_conversion(std::move(mutation), stripe_revision, std::move(callback));
  }
  void handle_saved_tombstones(const RangeSet& files) override;
  void handle_first_tombstones(FileStateTable files) override;
  void schedule_repeated_deletion();

  void handle_accept(ConnectionId connection, Role peer_role) override;
  void handle_message(ReceivedMessage message) override;
  void handle_close(ConnectionId connection, const Error& reason) override;
  void handle_map_change(const MapChange& change) override;
  void handle_registration() override { primary_->handle_registration(); }
  void start_scrub() override;
  void handle_open_files(const wire::OpenFileList& list) override {
    primary_->handle_open_files(list);
  }
  void send_to_manager(wire::ManagerRequest request) override;
  [[nodiscard]] wire::TargetReport make_report() const override;
  void handle_request(Request request) override { primary_->handle_request(std::move(request)); }
  void handle_disconnect(ConnectionId connection) override {
    primary_->handle_disconnect(connection);
  }

  const TargetId id_;
  const TargetResources resources_;
  Runtime& runtime_ = resources_.runtime;
  Network& network_ = resources_.network;
  Store& store_ = resources_.store;
  const ServerOptions& options_;
  const Observer observer_;
  DiskId disk_id_ = 0;
  bool has_failed_ = false;
  wire::TargetStatistics counters_;
  ManagerSession manager_;
  ClientTable clients_;
  ContactRelay contact_relay_{runtime_, network_, manager_.get_map(), clients_.get_contacts(), id_};
  SpaceLedger ledger_{[this] { return store_.get_space(); }};
  std::unique_ptr<Replicator> replicator_;
  std::optional<RepeatChecker> repeat_checker_;
  std::optional<Primary> primary_;
  std::optional<PerformanceMonitor> performance_monitor_;  // From the first map on.
  AccessVerifier access_verifier_;
  LayoutVerifier layout_verifier_;
  StripeWriterVerifier writer_verifier_;
  fragments::FragmentService fragments_{
      {id_, runtime_, network_, store_, manager_.get_map(), counters_,
       std::bind_front(&Target::verify_client_request, this),
       std::bind_front(&Target::send_to_manager, this),
       std::bind_front(&Target::start_reference_request, this),
       std::bind_front(&Target::submit_conversion, this), options_.collection},
      ledger_,
      options_.max_pending_bytes / 2};
  fragments::StripeLocator stripe_locator_{runtime_, network_, manager_.get_map()};
  std::set<ConnectionId> peer_connections_;
  RangeSet recent_deletions_;
  Timer deletion_timer_;
  Timer first_deletion_timer_{runtime_};
};

}  // namespace seamfs::server
