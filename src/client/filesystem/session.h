#pragma once

#include <functional>
#include <memory>

#include "client/data/data_client.h"
#include "client/filesystem/unreported_losses.h"
#include "shared/common/test_hooks.h"

namespace seamfs {

// One session with its data path.
class Session final : public SessionView {
 public:
  using ManagerCaller = std::function<void(wire::ManagerRequest, Callback<wire::ManagerResponse>)>;

  // `on_refusal` is deferred when a server refuses the session, and `on_map` when one sends its
  // map.
  Session(Runtime& runtime, const ClusterMap& map, PhaseLatencies& latencies,
          UnreportedLosses& losses, SessionId id, Revision creation_revision, uint64_t signature,
          Task on_refusal, std::function<void(const wire::MapUpdate&)> on_map,
          ManagerCaller call_manager)
      : runtime_(runtime),
        map_(map),
        latencies_(latencies),
        losses_(losses),
        id_(id),
        creation_revision_(creation_revision),
        signature_(signature),
        on_refusal_(std::move(on_refusal)),
        on_map_(std::move(on_map)),
        call_manager_(std::move(call_manager)) {}

  [[nodiscard]] SessionId get_id() const override { return id_; }
  [[nodiscard]] Revision get_creation_revision() const override { return creation_revision_; }
  [[nodiscard]] uint64_t get_signature() const override { return signature_; }
  [[nodiscard]] const ClusterMap& get_map() const override { return map_; }
  void handle_refusal() override {
    if (!std::exchange(is_refused_, true)) runtime_.defer(std::move(on_refusal_));
  }

  void handle_forwarded_map(const wire::MapUpdate& snapshot) override {
    runtime_.defer([on_map = on_map_, snapshot] { on_map(snapshot); });
  }

  void record_loss(InodeId inode, ByteRange range, const Error& error) override {
    losses_.record_loss(inode, range, error);
  }

  void query_quota(InodeId inode, Callback<bool> callback) override {
    wire::ManagerRequest request;
    request.mutable_namespace_request()->set_inode(inode);
    request.mutable_namespace_request()->mutable_list_quotas()->set_is_nearest(true);
    call_manager_(std::move(request),
                  [callback = std::move(callback)](const auto& response) mutable {
                    if (!response) return callback(std::unexpected(response.error()));
                    callback(!response->namespace_reply().quotas().empty());
                  });
  }

  void record_latency(Phase phase, TimePoint start_time) override {
    latencies_[phase].record_duration(runtime_.get_time() - start_time);
  }

  // True while the manager's last grant is valid. The data path does not depend on it.
  [[nodiscard]] bool is_valid() const { return !is_refused_ && runtime_.get_time() < valid_until_; }
  void extend_validity(TimePoint valid_until) {
    valid_until_ = std::max(valid_until_, valid_until);
  }
  void start_data_client(Network& network, const ClientOptions& options) {
    data_client_ = DataClient::create(runtime_, network, *this, options);
  }
  void end() {
    is_refused_ = true;
    data_client_->handle_session_end();
  }
  [[nodiscard]] DataClient& get_data_client() const { return *data_client_; }

 private:
  Runtime& runtime_;
  const ClusterMap& map_;
  PhaseLatencies& latencies_;
  UnreportedLosses& losses_;
  SessionId id_;
  Revision creation_revision_;
  uint64_t signature_;
  Task on_refusal_;
  std::function<void(const wire::MapUpdate&)> on_map_;
  ManagerCaller call_manager_;
  TimePoint valid_until_;
  bool is_refused_ = false;
  std::unique_ptr<DataClient> data_client_;
};

}  // namespace seamfs
