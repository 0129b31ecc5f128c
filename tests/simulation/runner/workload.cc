#include "simulation/runner/workload.h"

#include "simulation/model/checker.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;
using enum Operation::Kind;

constexpr Duration kCallTimeout = 120s;

// Returns reads that cover all that was written to the file, and some of the holes in between.
StepList plan_full_read(const History& history, InodeId inode) {
  constexpr uint64_t kMarginBytes = 256 * kKiB;
  constexpr uint64_t kMaxReadBytes = 4 * kMiB;
  RangeSet ranges;
  for (const Operation& operation : history.operations) {
    if (operation.inode == inode && (operation.kind == kWrite || operation.kind == kAppend)) {
      ranges.insert({operation.range.begin, operation.range.end + kMarginBytes});
    }
  }
  StepList steps{{kGetSize}};
  for (const ByteRange range : ranges.list_ranges()) {
    for (uint64_t offset = range.begin; offset < range.end; offset += kMaxReadBytes) {
      steps.push_back({kRead, range.intersect({offset, offset + kMaxReadBytes})});
    }
  }
  steps.push_back({kClose});
  return steps;
}

}  // namespace

Workload::Workload(SimulatedCluster& cluster, WorkloadOptions options)
    : cluster_(cluster),
      options_(options),
      plans_(draw_actor_plans(cluster.get_random(), cluster.get_options().client_count)) {
  cluster_.add_message_observer([this](const MessageView& message) { observe_message(message); });
}

void Workload::observe_message(const MessageView& message) {
  const wire::ManagerResponse& response = message.header.manager_response();
  if (const wire::SessionGrant& grant = response.session();
      response.has_session() &&
      sessions_
          .try_emplace(grant.session(), Session{message.destination, grant.creation_revision()})
          .second) {
    recording_.newest_sessions[message.destination] = grant.session();
  }
  // A client may learn of its expiry before any server does.
  const wire::ManagerRequest& request = message.header.manager_request();
  if (request.session() != 0) {
    request_sessions_[{message.source, request.request_id()}] = request.session();
  }
  if (response.request_id() != 0) {
    const auto entry = request_sessions_.extract({message.destination, response.request_id()});
    if (entry && response.error().code() == ESHUTDOWN) record_session_loss(entry.mapped());
  }
  if (observed_revision_ != cluster_.get_map().revision) observe_map(cluster_.get_map());
  for (const wire::DataResponse& reply : message.header.server_batch().responses()) {
    if (!reply.superseded_ranges().empty()) {
      const SessionId session = recording_.newest_sessions[message.destination];
      // Otherwise the reply is addressed to an earlier session of that client.
      if (recording_.history.suspensions.contains(session)) {
        recording_.history.record_superseded_write(session, reply.inode());
      }
    }
    if (reply.error().code() != ENOSPC) continue;
    recording_.history.record_space_refusal(message.destination, reply.inode(),
                                            cluster_.get_time());
    if (!may_refuse_space() && status_) {
      status_ = make_violation("ENOSPC from {} without a full disk at {}", message.source,
                               format_time(cluster_.get_time()));
    }
  }
}

void Workload::observe_map(const ClusterMap& map) {
  observed_revision_ = map.revision;
  for (const auto& [id, session] : map.sessions) {
    if (session.state() != wire::Session::ACTIVE) record_session_loss(id);
    observe_suspensions(session);
  }
  for (const auto& [id, session] : sessions_) {
    if (session.creation_revision > map.revision || map.sessions.contains(id)) continue;
    record_session_loss(id);
    recording_.history.session_end_times.emplace(id, cluster_.get_time());
  }
}

void Workload::record_session_loss(SessionId session) {
  History& history = recording_.history;
  if (history.session_losses.contains(session)) return;
  history.record_session_loss(session);
  const bool may_hold_lock = history.may_hold_lock(session, 0);
  check_silence(session, may_hold_lock ? history.min_silence : history.min_hard_silence, "expired");
}

void Workload::observe_suspensions(const wire::Session& session) {
  History& history = recording_.history;
  if (session.suspension_revision() == observed_revision_ &&
      !history.session_losses.contains(session.id())) {
    check_silence(session.id(), history.min_silence, "was suspended");
  }
  if (session.lease_generation() == 0) return;
  auto& suspensions = history.suspensions[session.id()];
  if (!suspensions.contains(session.lease_generation())) {
    suspensions[session.lease_generation()] = {++history.last_tick,
                                               {cluster_.get_time(), Duration::max()}};
  }
  for (auto& [generation, suspension] : suspensions) {
    Duration& end_time = suspension.interval.end;
    if (session.suspensions().empty()) end_time = std::min(end_time, cluster_.get_time());
  }
  for (const wire::Suspension& suspension : session.suspensions()) {
    for (const InodeId inode : suspension.unlocked_inodes()) {
      if (session.is_suspended() && history.may_hold_lock(session.id(), inode)) {
        history.record_session_loss(session.id());
      }
    }
  }
}

void Workload::check_silence(SessionId session, Duration silence, std::string_view consequence) {
  const History& history = recording_.history;
  const auto owner = sessions_.find(session);
  // The process of a session without calls may have ended before it received the grant.
  if (owner != sessions_.end() && !evicted_sessions_.contains(session) &&
      !history.was_silent(owner->second.client_name, silence, cluster_.get_time()) &&
      std::ranges::count(history.operations, session, &Operation::session) > 0 && status_) {
    status_ = make_violation("a healthy client {}\n  {} session={} at {}", consequence,
                             owner->second.client_name, session, format_time(cluster_.get_time()));
  }
}

bool Workload::may_refuse_space() const {
  return full_disk_end_time_ &&
         cluster_.get_time() <= recording_.history.get_settle_time(*full_disk_end_time_);
}

void Workload::start_actors() {
  for (size_t index = 0; index < cluster_.get_options().client_count; ++index) {
    start_application(index);
  }
}

void Workload::start_application(size_t client_index) {
  Application& application = applications_[client_index];
  application.client = std::make_unique<RecordingClient>(cluster_, client_index, recording_);
  for (const ActorPlan& plan : plans_) {
    if (plan.client_index != client_index) continue;
    application.actors.push_back({plan, {.has_appends = plan.has_appends}});
    schedule_actor(application.actors.back());
  }
}

void Workload::crash_client(size_t index, StopMode mode) {
  cluster_.stop_client(index, mode);
  if (const auto entry = applications_.extract(index)) entry.mapped().client->record_crash();
}

void Workload::disconnect_client(size_t index) {
  if (!applications_.contains(index) || std::exchange(applications_[index].is_disconnecting, true))
    return;
  SimulatedNode& node = cluster_.get_client_node(index);
  node.get_runtime().run_exclusive([this, index, &node] {
    recording_.history.record_disconnect(recording_.newest_sessions[node.get_name()]);
    cluster_.get_client(index).disconnect([this, index, &node](const Status& /*status*/) {
      cluster_.schedule(0s, [this, index, &node] {
        if (node.is_crashed()) return;
        crash_client(index, StopMode::kCrash);
        if (!is_stopping_) restart_client(index);
      });
    });
  });
}

void Workload::restart_client(size_t index) {
  if (!cluster_.get_client_node(index).is_crashed()) return;
  cluster_.start_client(index, [this, index](const Status& status) {
    if (status) return start_application(index);
    cluster_.schedule(0s, [this, index] {
      if (applications_.contains(index)) return;
      cluster_.stop_client(index);
      if (!is_stopping_) restart_client(index);
    });
  });
}

Duration Workload::get_time_to_next_burst() const {
  return options_.burst_period - cluster_.get_time() % options_.burst_period;
}

void Workload::schedule_actor(Actor& actor) {
  Random& random = cluster_.get_random();
  Duration delay =
      random.draw_boolean(0.3) ? 0s : random.draw_duration(0s, options_.max_think_time);
  if (actor.burst_calls_left == 0 && !is_stopping_) {
    const uint64_t burst_count = 1 + options_.duration / options_.burst_period;
    actor.burst_calls_left =
        random.draw_integer(1, 1 + 2 * options_.call_count / (plans_.size() * burst_count));
    delay += get_time_to_next_burst();
  }
  --actor.burst_calls_left;
  Runtime& runtime = applications_.at(actor.plan.client_index).client->get_runtime();
  runtime.schedule(delay, [this, &actor] { run_actor(actor); });
}

void Workload::run_actor(Actor& actor) {
  RecordingClient& client = *applications_.at(actor.plan.client_index).client;
  if (actor.handle.open == nullptr) {
    actor.is_finished = is_stopping_;
    if (actor.is_finished) return;
    client.open_file(actor.plan.file_name, actor.handle,
                     [this, &actor](const Operation& /*open*/) { schedule_actor(actor); });
    return;
  }
  if (actor.steps.empty()) {
    Random& random = cluster_.get_random();
    const bool is_closing = is_stopping_ || random.draw_boolean(options_.reopen_probability);
    actor.steps = is_closing ? StepList{{kClose}} : actor.plan.pattern(random);
  }
  const StepList batch(actor.steps.begin(),
                       std::ranges::find(actor.steps, false, &Step::is_batched) + 1);
  actor.running_call_count = batch.size();
  for (const Step& step : batch) {
    client.run_step(step, actor.handle, [this, &actor](const Operation& operation) {
      handle_step_result(actor, operation);
    });
  }
}

void Workload::handle_step_result(Actor& actor, const Operation& operation) {
  actor.steps.pop_front();
  if (--actor.running_call_count > 0) return;
  const int code = operation.has_succeeded() ? 0 : operation.status.error().code;
  if (operation.kind == kClose) {
    actor.handle.open = nullptr;
  } else if (operation.kind == kLock && code != 0) {
    actor.handle.lock = nullptr;
    actor.steps.clear();
  }
  // A handle that has failed is used a little longer, because it must keep failing.
  const bool has_failed = code == EIO || code == ESTALE || code == ENOSPC;
  if (has_failed && actor.handle.open != nullptr && actor.steps.empty() &&
      cluster_.get_random().draw_boolean(0.7)) {
    actor.steps = {{kSync}, {kClose}};
  }
  schedule_actor(actor);
}

bool Workload::is_idle() const {
  return std::ranges::all_of(applications_, [](const auto& entry) {
    return std::ranges::all_of(entry.second.actors, &Actor::is_finished);
  });
}

std::string Workload::describe_pending_calls() const {
  std::string text;
  for (const Operation& operation : recording_.history.operations) {
    if (operation.finish == kNever) text += "\n  " + operation.describe();
  }
  return text;
}

Status Workload::read_file(size_t client_index, const ActorPlan& plan) {
  RecordingClient& client = *applications_.at(client_index).client;
  RecordingClient::Handle handle{.has_appends = plan.has_appends};
  const auto run_call = [&](const auto& start) -> Status {
    const Operation* result = nullptr;
    client.get_runtime().run_exclusive(
        [&] { start([&result](const Operation& operation) { result = &operation; }); });
    if (!cluster_.run_until([&] { return result != nullptr; }, kCallTimeout)) {
      const std::string pending_calls = describe_pending_calls();
      crash_client(client_index, StopMode::kCrash);
      return make_violation("no progress in the final read{}", pending_calls);
    }
    // The unlink of a crashed client may take effect only now.
    if (result->has_succeeded() || result->status.error().code == ESTALE) return {};
    return make_violation("the final read failed\n  {}", result->describe());
  };
  SEAMFS_RETURN_IF_ERROR(
      run_call([&](auto completion) { client.open_file(plan.file_name, handle, completion); }));
  if (handle.open == nullptr) return {};
  for (const Step& step : plan_full_read(recording_.history, handle.open->inode)) {
    SEAMFS_RETURN_IF_ERROR(
        run_call([&](auto completion) { client.run_step(step, handle, completion); }));
  }
  return {};
}

Status Workload::read_all_files() {
  const size_t client_index = cluster_.get_options().client_count;
  if (applications_.contains(client_index)) crash_client(client_index, StopMode::kCrash);
  if (const Status status = cluster_.connect_client(client_index); !status) {
    return make_violation("the final client cannot connect\n  {}", status.error().message);
  }
  start_application(client_index);
  std::set<std::string> file_names;
  for (const ActorPlan& plan : plans_) {
    if (file_names.insert(plan.file_name).second) {
      SEAMFS_RETURN_IF_ERROR(read_file(client_index, plan));
    }
  }
  return {};
}

Status Workload::check_results() const {
  SEAMFS_RETURN_IF_ERROR(check_history(recording_.history));
  return status_;
}

}  // namespace seamfs::simulation
