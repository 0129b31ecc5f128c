// The faults of FaultInjector that hit one step of a protocol, however short it is.
#include "shared/common/test_hooks.h"
#include "simulation/runner/fault_injector.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

template <typename Items>
bool contains_body(const Items& items, int body_case) {
  return std::ranges::any_of(items,
                             [=](const auto& item) { return item.body_case() == body_case; });
}

MessageFilter draw_trigger(Random& random) {
  using wire::DataRequest, wire::DataResponse, wire::GroupMessage, wire::ManagerRequest;
  const int request =
      random.choose_value({DataRequest::kFlush, DataRequest::kFlush, DataRequest::kReport,
                           DataRequest::kRelease, DataRequest::kLock, DataRequest::kCallbackReply});
  const int response =
      random.choose_value({DataResponse::kLease, DataResponse::kCallback, DataResponse::kRead});
  const int peer =
      random.choose_value({GroupMessage::kAttach, GroupMessage::kAttachReply, GroupMessage::kEntry,
                           GroupMessage::kAcknowledgement, GroupMessage::kStartStream,
                           GroupMessage::kPage, GroupMessage::kCopy, GroupMessage::kFetch});
  const int control = random.choose_value(
      {ManagerRequest::kInSync, ManagerRequest::kTruncation, ManagerRequest::kNamespaceRequest});
  return [=, choice = random.draw_index(7)](const MessageView& message) {
    const wire::Envelope& header = message.header;
    switch (choice) {
      case 0:
      case 1:
        return contains_body(header.client_batch().requests(), request);
      case 2:
        return contains_body(header.server_batch().responses(), response);
      case 3:
        return header.manager_request().body_case() == control;
      case 4:
        return header.manager_response().has_map_update();
      default:
        return contains_body(header.peer_message().batch().messages(), peer);
    }
  };
}

}  // namespace

void FaultInjector::inject_triggered_fault() {
  trigger_ = draw_trigger(random_);
  // The steps of recovery and resync need a cause.
  if (random_.draw_boolean(0.3)) inject_server_crash();
}

void FaultInjector::check_trigger(const MessageView& message) {
  if (!trigger_ || !trigger_(message) || random_.draw_boolean(0.5)) return;
  trigger_ = nullptr;
  const Duration delay = random_.draw_duration(0s, random_.choose_value<Duration>({0s, 0s, 2ms}));
  cluster_.schedule(delay, [this, source = message.source, destination = message.destination] {
    if (has_ended_) return;
    SEAMFS_COVER("fault.trigger_fired");
    if (random_.draw_boolean(0.4)) {
      stall_traffic(source, destination);
    } else if (random_.draw_boolean(0.5)) {
      disrupt_node(source, destination);
    } else {
      disrupt_node(destination, source);
    }
  });
}

void FaultInjector::disrupt_node(const std::string& name, const std::string& peer_name) {
  const size_t index = std::stoul(name.substr(name.find('-') + 1));
  const bool is_crash = random_.draw_boolean(0.7);
  if (random_.draw_boolean(0.2)) {
    cluster_.get_fabric().reset_connections(name, peer_name);
  } else if (name == get_server_name(index)) {
    is_crash ? crash_server(index) : pause_node(cluster_.get_server_node(index));
  } else if (name == get_manager_name(index)) {
    is_crash ? crash_manager(index) : pause_node(cluster_.get_manager_node(index));
  } else {
    is_crash ? crash_client(index) : pause_node(cluster_.get_client_node(index));
  }
}

}  // namespace seamfs::simulation
