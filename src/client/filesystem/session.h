#pragma once

#include <memory>

#include "client/data/data_client.h"
#include "shared/common/test_hooks.h"

namespace seamfs {

// One session with its data path.
class Session final : public SessionView {
 public:
  // `on_refusal` is deferred when a server refuses the session.
  Session(Runtime& runtime, const ClusterMap& map, SessionId id, Revision creation_revision,
          Task on_refusal)
      : runtime_(runtime),
        map_(map),
        id_(id),
        creation_revision_(creation_revision),
        on_refusal_(std::move(on_refusal)) {}

  [[nodiscard]] SessionId get_id() const override { return id_; }
  [[nodiscard]] Revision get_creation_revision() const override { return creation_revision_; }
  [[nodiscard]] bool is_valid() const override {
    return !is_refused_ && (runtime_.get_time() < valid_until_ || !SEAMFS_RULE("L6"));
  }
  [[nodiscard]] const ClusterMap& get_map() const override { return map_; }
  void handle_refusal() override {
    if (!std::exchange(is_refused_, true)) runtime_.defer(std::move(on_refusal_));
  }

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
  SessionId id_;
  Revision creation_revision_;
  Task on_refusal_;
  TimePoint valid_until_;
  bool is_refused_ = false;
  std::unique_ptr<DataClient> data_client_;
};

}  // namespace seamfs
