#include "manager/service/feature_table.h"

#include <spdlog/spdlog.h>

#include "manager/service/storage/keys.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

bool is_sender_upgraded(const Request& request) {
  return (request.features & kFormat3Feature) != 0;
}

}  // namespace

Status FeatureTable::check_heartbeat(const Request& request) const {
  if (is_sender_upgraded(request) || !state_.map.is_enabled(kFormat3Feature)) return {};
  return make_error(EPROTONOSUPPORT, "the cluster uses format 3: upgrade server={} to 0.3.0",
                    request.message.heartbeat().server());
}

Status FeatureTable::check_layout(const Request& request, const wire::Inode& inode) {
  if (is_sender_upgraded(request) || inode.layout().span_shift() == 0) return {};
  return make_error(EPROTONOSUPPORT, "inode={} has format 3: upgrade this client to 0.3.0",
                    inode.id());
}

void FeatureTable::record_request(const Request& request) {
  const wire::ManagerRequest& message = request.message;
  if (!is_sender_upgraded(request)) {
    if (message.has_heartbeat()) upgraded_servers_.erase(message.heartbeat().server());
    if (message.has_open_session()) {
      state_.head.set_last_format2_session(state_.head.last_session());
    }
  } else if (message.has_heartbeat()) {
    upgraded_servers_.insert(message.heartbeat().server());
  } else if (message.session() <= state_.head.last_format2_session()) {
    upgraded_sessions_.insert(message.session());
  }
}

void FeatureTable::enable_supported_features() {
  if (state_.map.is_enabled(kFormat3Feature) ||
      (state_.context.options.supported_features & kFormat3Feature) == 0) {
    return;
  }
  for (const auto& [id, target] : state_.map.targets) {
    const bool is_absent = target.is_out() && !target.is_up();
    if (!is_absent && !upgraded_servers_.contains(get_server_id(id)) && SEAMFS_RULE("U1")) return;
  }
  spdlog::info("enabling format 3: target_count={}", state_.map.targets.size());
  metadata::Head& head = state_.head;
  head.set_format_version(keys::kFormatVersion);
  head.set_enabled_features(head.enabled_features() | kFormat3Feature);
  head.set_last_format2_session(head.last_session());
  wire::MapUpdate change;
  change.set_enabled_features(head.enabled_features());
  state_.change_map(std::move(change));
}

bool FeatureTable::can_issue_spans() const {
  for (const auto& [id, session] : state_.map.sessions) {
    if (id > state_.head.last_format2_session()) break;
    if (!upgraded_sessions_.contains(id)) return false;
  }
  return state_.map.is_enabled(kFormat3Feature);
}

}  // namespace seamfs
