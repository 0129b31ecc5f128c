#include "manager/service/sessions/writer_table.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "shared/common/escape.h"
#include "shared/protocol/limits.h"
#include "shared/protocol/writer_state.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;
using wire::WriterStatus;

constexpr Duration kUpdateInterval = 200ms;
constexpr Duration kIdleFileRetention = 10min;
// Keepalives through servers carry no report, so such a writer only appears to be idle.
constexpr Duration kMaxReportAge = 2s;
constexpr size_t kMaxWriterCount = 50'000;
constexpr int kMaxMessageCount = 2000;
// In peer seconds.
constexpr double kStoppedLag = 2;
constexpr double kBehindLag = 10;
constexpr double kMaxLag = 15;
// A writer that advances at this fraction of the others' mean rate does not fall behind.
constexpr double kMinRelativeRate = 0.25;

bool is_running(const WriterStatus& status) {
  return status.state() == WriterStatus::WRITING || status.state() == WriterStatus::BEHIND;
}

bool has_written_planned_records(const wire::WriteProgress& progress) {
  return progress.planned_end() != 0 &&
         progress.last_run().end() + progress.stride() > progress.planned_end();
}

std::string describe_writer(const WriterStatus& writer) {
  // The session of a stopped or slow writer may be a mount's, with other writers.
  const std::string remedy =
      writer.state() == WriterStatus::DEAD
          ? fmt::format("Restart it, or run `seamfs evict ADMIN_FILE {}`.", writer.session())
          : "Check that node.";
  return fmt::format("writer {} of inode {} is {}: {}. It last wrote {} s ago. {}",
                     quote_bytes(writer.node_name()), writer.progress().inode(),
                     get_state_name(writer.state()), describe_state(writer.state()),
                     writer.idle_seconds(), remedy);
}

}  // namespace

void WriterTable::load_silent_writers() {
  for (const auto& [id, session] : sessions_.get_sessions()) {
    for (const wire::WriteProgress& progress : session.writes) record_progress(session, progress);
  }
}

void WriterTable::record_report(
    SessionId id, const google::protobuf::RepeatedPtrField<wire::WriteProgress>& writes) {
  if (!sessions_.is_active(id)) return;
  SessionState& session = sessions_.get_sessions().at(id);
  ++session.write_report_count;
  const bool is_restricted =
      state_.map.find_authorization(session.record.certificate_name()) != nullptr;
  session.writes.assign(writes.begin(),
                        writes.begin() + std::min(writes.size(), kMaxReportedWriters));
  for (wire::WriteProgress& progress : session.writes) {
    progress.DiscardUnknownFields();
    // A declaration shows that a restricted certificate has access to the file (M16).
    const bool is_declared =
        is_restricted ? open_files_.get_declared_files(id).contains(progress.inode()) ||
                            has_writer(progress.inode(), {id, progress.handle()})
                      : progress.is_closed() || open_files_.may_have_open(id, progress.inode());
    if (is_declared && !session.record.session().is_read_only()) record_progress(session, progress);
  }
}

bool WriterTable::has_writer(InodeId inode, WriterKey key) const {
  const auto file = files_.find(inode);
  return file != files_.end() && file->second.writers.contains(key);
}

void WriterTable::record_progress(const SessionState& session,
                                  const wire::WriteProgress& progress) {
  const TimePoint now = state_.get_active_time();
  const WriterKey key{session.get_id(), progress.handle()};
  File& file = files_[progress.inode()];
  if (writer_count_ >= kMaxWriterCount && !file.writers.contains(key)) return;
  const auto [entry, is_new] = file.writers.try_emplace(key);
  Writer& writer = entry->second;
  WriterStatus& status = writer.status;
  if (is_new) {
    ++writer_count_;
    status.set_session(session.get_id());
    status.set_node_name(session.record.node_name());
    status.set_process_id(session.record.process_id());
    writer.start_time = file.open_time = now;
  }
  if (progress.write_count() != status.progress().write_count()) {
    const uint64_t end = progress.last_run().end();
    const auto advance_bytes = static_cast<double>(end - status.progress().last_run().end());
    if (!is_new && advance_bytes > 0) {
      writer.new_advance_bytes += advance_bytes;
      ++writer.new_advance_count;
      const double relative_advance =
          advance_bytes /
          (writer.peer_advance_bytes > 0 ? writer.peer_advance_bytes : advance_bytes);
      writer.lag_peer_seconds =
          std::max(0.0, writer.lag_peer_seconds - relative_advance / kMinRelativeRate);
    } else {
      writer.lag_peer_seconds = 0;  // It writes below its highest offset, at an unknown rate.
    }
    file.new_ends.push_back(end);
    writer.idle_peer_seconds = 0;
    writer.write_time = now;
    status.set_active_seconds(status.active_seconds() + 1);
  }
  if (progress.is_closed() && !status.progress().is_closed())
    status.set_state(WriterStatus::CLOSED);
  *status.mutable_progress() = progress;
  writer.report_time = now;
  writer.report_sequence = session.write_report_count;
}

bool WriterTable::erase_writers(SessionId id) {
  size_t count = 0;
  for (auto& [inode, file] : files_) {
    count +=
        std::erase_if(file.writers, [id](const auto& entry) { return entry.first.first == id; });
  }
  const auto session = sessions_.get_sessions().find(id);
  if (session != sessions_.get_sessions().end()) session->second.writes.clear();
  return count > 0;
}

void WriterTable::update_states() {
  const TimePoint now = state_.get_active_time();
  if (now - update_time_ < kUpdateInterval) return;
  update_time_ = now;
  writer_count_ = 0;
  for (auto entry = files_.begin(); entry != files_.end();) {
    File& file = entry->second;
    std::ranges::sort(file.new_ends);
    file.new_advance_bytes = 0;
    file.new_advance_count = file.active_writer_count = 0;
    for (const Writer& writer : std::views::values(file.writers)) {
      file.new_advance_bytes += writer.new_advance_bytes;
      file.new_advance_count += writer.new_advance_count;
      file.active_writer_count += is_active(writer) ? 1 : 0;
    }
    for (auto writer = file.writers.begin(); writer != file.writers.end();) {
      writer = update_state(file, writer->second) ? std::next(writer) : file.writers.erase(writer);
    }
    file.new_ends.clear();
    erase_replaced_writers(file);
    file.has_running_writer =
        std::ranges::any_of(std::views::values(file.writers), is_running, &Writer::status);
    if (file.has_running_writer) file.open_time = now;
    if (now - file.open_time > kIdleFileRetention) file.writers.clear();
    writer_count_ += file.writers.size();
    entry = file.writers.empty() ? files_.erase(entry) : std::next(entry);
  }
}

bool WriterTable::is_active(const Writer& writer) const {
  return state_.get_active_time() - writer.write_time < kMaxReportAge ||
         (writer.status.state() == WriterStatus::WRITING &&
          !has_written_planned_records(writer.status.progress()));
}

void WriterTable::update_lag(const File& file, Writer& writer) const {
  const wire::WriteProgress& progress = writer.status.progress();
  const double advance_bytes = file.new_advance_bytes - std::exchange(writer.new_advance_bytes, 0);
  const auto advance_count =
      static_cast<double>(file.new_advance_count - std::exchange(writer.new_advance_count, 0));
  const auto peer_count =
      static_cast<double>(file.active_writer_count - (is_active(writer) ? 1 : 0));
  if (peer_count == 0) return;
  if (advance_count > 0) {
    const double weight =
        writer.peer_advance_bytes > 0 ? std::min(1.0, advance_count / peer_count) : 1;
    writer.peer_advance_bytes +=
        weight * (advance_bytes / advance_count - writer.peer_advance_bytes);
  }
  const bool is_current =
      progress.is_closed() || state_.get_active_time() - writer.report_time < kMaxReportAge;
  if (!is_current || progress.stride() == 0) return;
  const auto [first_equal, last_equal] =
      std::ranges::equal_range(file.new_ends, progress.last_run().end());
  writer.idle_peer_seconds += (file.new_ends.size() - (last_equal - first_equal)) / peer_count;
  const auto first_ahead =
      std::ranges::upper_bound(file.new_ends, progress.last_run().end() + progress.stride());
  writer.lag_peer_seconds =
      std::min(kMaxLag, writer.lag_peer_seconds + (file.new_ends.end() - first_ahead) / peer_count);
}

bool WriterTable::update_state(const File& file, Writer& writer) {
  update_lag(file, writer);
  WriterStatus& status = writer.status;
  const wire::WriteProgress& progress = status.progress();
  const auto session = sessions_.get_sessions().find(status.session());
  writer.has_session = session != sessions_.get_sessions().end();
  if (!progress.is_closed()) {
    if (!writer.has_session) return status.state() == WriterStatus::DEAD;
    if (writer.report_sequence != session->second.write_report_count) return false;
    if (sessions_.is_dead(session->second)) {
      status.set_state(WriterStatus::DEAD);
      return true;
    }
  }
  if (progress.is_closed()) {
    const bool lacks_records = progress.planned_end() != 0 ? !has_written_planned_records(progress)
                                                           : writer.lag_peer_seconds >= kStoppedLag;
    const bool is_stopped = lacks_records && writer.idle_peer_seconds >= kStoppedLag;
    status.set_state(is_stopped ? WriterStatus::STOPPED : WriterStatus::CLOSED);
  } else {
    const double limit = status.state() == WriterStatus::BEHIND ? kBehindLag / 2 : kBehindLag;
    status.set_state(writer.lag_peer_seconds >= limit ? WriterStatus::BEHIND
                                                      : WriterStatus::WRITING);
  }
  return true;
}

// A strided writer is replaced by one that writes the same records, and any other by a later one of
// its node.
void WriterTable::erase_replaced_writers(File& file) {
  const auto get_slot = [](const wire::WriteProgress& progress) {
    return std::pair(progress.stride(), progress.last_run().begin() % progress.stride());
  };
  const auto writers = std::views::values(file.writers);
  if (std::ranges::all_of(writers, is_running, &Writer::status)) return;
  std::map<std::pair<uint64_t, uint64_t>, uint64_t> end_by_slot;
  std::map<std::string, TimePoint> start_time_by_node;
  for (const Writer& writer : writers) {
    const wire::WriteProgress& progress = writer.status.progress();
    TimePoint& start_time = start_time_by_node[writer.status.node_name()];
    start_time = std::max(start_time, writer.start_time);
    if (progress.stride() == 0) continue;
    uint64_t& end = end_by_slot[get_slot(progress)];
    end = std::max(end, is_running(writer.status) ? UINT64_MAX : progress.last_run().end());
  }
  std::erase_if(file.writers, [&](const auto& entry) {
    const Writer& writer = entry.second;
    const wire::WriteProgress& progress = writer.status.progress();
    if (is_running(writer.status)) return false;
    if (progress.stride() != 0) return end_by_slot[get_slot(progress)] > progress.last_run().end();
    return start_time_by_node[writer.status.node_name()] > writer.report_time;
  });
}

bool WriterTable::needs_attention(const File& file, const Writer& writer) {
  const WriterStatus& status = writer.status;
  const bool is_dead_in_survey =
      status.state() == WriterStatus::DEAD && status.progress().is_survey();
  return is_stalled(status.state()) && (file.has_running_writer || is_dead_in_survey);
}

WriterStatus WriterTable::get_status(const Writer& writer) const {
  WriterStatus status = writer.status;
  status.set_idle_seconds((state_.get_active_time() - writer.write_time) / 1s);
  return status;
}

void WriterTable::list_writers(InodeId inode, wire::SessionList& list) const {
  if (inode == 0) return;
  for (wire::SessionList::Entry& entry : *list.mutable_entries()) {
    const SessionId id = entry.session().id();
    entry.set_may_have_file_open(sessions_.is_active(id) && open_files_.may_have_open(id, inode));
  }
  const auto file = files_.find(inode);
  if (file == files_.end()) return;
  for (const auto& [key, writer] : file->second.writers) *list.add_writers() = get_status(writer);
}

std::vector<WriterStatus> WriterTable::list_stalled_writers() const {
  std::vector<WriterStatus> writers;
  for (const auto& [inode, file] : files_) {
    for (const auto& [key, writer] : file.writers) {
      if (needs_attention(file, writer)) writers.push_back(get_status(writer));
    }
  }
  return writers;
}

size_t WriterTable::count_open_writers() const {
  size_t count = 0;
  for (const auto& [inode, file] : files_) {
    count += std::ranges::count_if(std::views::values(file.writers), is_running, &Writer::status);
  }
  return count;
}

void WriterTable::fill_status(wire::ClusterStatus& status) const {
  for (const auto& [inode, file] : files_) {
    for (const auto& [key, writer] : file.writers) {
      const bool is_warning = needs_attention(file, writer);
      const bool is_note = writer.status.state() == WriterStatus::DEAD && writer.has_session;
      auto& messages = is_warning ? *status.mutable_warnings() : *status.mutable_notes();
      if ((is_warning || is_note) && messages.size() < kMaxMessageCount) {
        messages.Add(describe_writer(get_status(writer)));
      }
    }
  }
}

}  // namespace seamfs
