#include "simulation/runner/leadership_checker.h"

#include "manager/service/storage/keys.h"
#include "shared/protocol/metadata.pb.h"
#include "shared/protocol/packed_references.h"
#include "simulation/model/checker.h"

namespace seamfs::simulation {

LeadershipChecker::LeadershipChecker(SimulatedCluster& cluster) : cluster_(cluster) {
  cluster.add_message_observer([this](const MessageView& message) {
    if (!status_) return;
    observe_data_message(message);
    observe_manager_message(message);
  });
}

void LeadershipChecker::observe_data_message(const MessageView& message) {
  for (const wire::DataRequest& request : message.header.client_batch().requests()) {
    const RequestKey key{message.source, message.destination, request.request_id()};
    served_epochs_at_request_.try_emplace({request.group(), key}, served_epochs_[request.group()]);
  }
  const auto check_response = [&](const wire::DataResponse& response) {
    if (!response.has_read() && !response.has_size() && !response.has_renewal()) return;
    uint64_t& served_epoch = served_epochs_[response.group()];
    served_epoch = std::max(served_epoch, response.lease_epoch());
    const RequestKey key{message.destination, message.source, response.request_id()};
    if (response.lease_epoch() >= served_epochs_at_request_[{response.group(), key}]) return;
    status_ =
        make_violation("a replaced primary answered\n  {} to {} at {}: group={} lease_epoch={}",
                       message.source, message.destination, format_time(cluster_.get_time()),
                       response.group(), response.lease_epoch());
  };
  for (const wire::DataResponse& response : message.header.server_batch().responses()) {
    visit_unpacked_responses(response, check_response);
  }
}

void LeadershipChecker::observe_manager_message(const MessageView& message) {
  if (const wire::ManagerRequest& request = message.header.manager_request();
      request.has_namespace_request()) {
    other_terms_at_request_.try_emplace({message.source, message.destination, request.request_id()},
                                        find_term_of_other_manager(message.destination));
  }
  const wire::ManagerResponse& response = message.header.manager_response();
  if (!response.has_namespace_reply()) return;
  const uint64_t term =
      other_terms_at_request_[{message.destination, message.source, response.request_id()}];
  if (term == 0 || term != find_term_of_other_manager(message.source)) return;
  status_ = make_violation("a replaced manager answered\n  {} to {} at {}: term={}", message.source,
                           message.destination, format_time(cluster_.get_time()), term);
}

uint64_t LeadershipChecker::find_term_of_other_manager(const std::string& manager_name) {
  const SimulatedMetadata::Contents& contents = cluster_.get_metadata().get_contents();
  const auto record = contents.find(keys::kHead);
  metadata::Head head;
  if (record == contents.end() || !head.ParseFromString(record->second)) return 0;
  return get_manager_name(head.leader_index()) == manager_name ? 0 : head.term();
}

}  // namespace seamfs::simulation
