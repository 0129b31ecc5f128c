#include "manager/service/result_table.h"

#include "manager/service/storage/keys.h"

namespace seamfs {
namespace {

constexpr size_t kMaxResultsPerSession = 16384;
constexpr int kMaxDiscardsPerSave = 8;

}  // namespace

void ResultTable::load_result(const metadata::ResultRecord& record) {
  sessions_[record.session()].replies[record.request_id()] = record.reply();
}

Result<const wire::NamespaceReply*> ResultTable::find_result(const wire::ManagerRequest& request) {
  SessionResults& results = sessions_[request.session()];
  results.lowest_pending_request_id =
      std::max(results.lowest_pending_request_id, request.lowest_pending_request_id());
  const auto& replies = results.replies;
  if (const auto reply = replies.find(request.request_id()); reply != replies.end()) {
    return &reply->second;
  }
  if (replies.size() >= kMaxResultsPerSession &&
      replies.begin()->first >= results.lowest_pending_request_id &&
      replies.begin()->first < request.request_id()) {
    return make_error(EAGAIN, "session={} has {} unacknowledged results", request.session(),
                      replies.size());
  }
  return nullptr;
}

void ResultTable::save_result(SessionId session, uint64_t request_id,
                              const wire::NamespaceReply& reply) {
  SessionResults& results = sessions_[session];
  for (int count = 0; count < kMaxDiscardsPerSave && !results.replies.empty() &&
                      results.replies.begin()->first < results.lowest_pending_request_id;
       ++count) {
    discard_oldest_result(session, results);
  }
  results.replies[request_id] = reply;
  metadata::ResultRecord record;
  record.set_session(session);
  record.set_request_id(request_id);
  *record.mutable_reply() = reply;
  state_.put_record(keys::make_result_key(session, request_id), record);
}

void ResultTable::collect_garbage() {
  for (auto next = sessions_.begin(); next != sessions_.end();) {
    auto& [session, results] = *next;
    const bool has_ended = !state_.map.sessions.contains(session);
    while (has_ended && !results.replies.empty()) {
      if (state_.is_batch_full()) return;
      discard_oldest_result(session, results);
    }
    next = has_ended ? sessions_.erase(next) : std::next(next);
  }
}

void ResultTable::discard_oldest_result(SessionId session, SessionResults& results) {
  state_.delete_record(keys::make_result_key(session, results.replies.begin()->first));
  results.replies.erase(results.replies.begin());
}

}  // namespace seamfs
