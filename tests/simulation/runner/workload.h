#pragma once

#include <list>
#include <set>

#include "simulation/runner/recording_client.h"

namespace seamfs::simulation {

// Actors work in bursts that begin together, so that their calls meet each other and the faults.
struct WorkloadOptions {
  Duration duration{};
  Duration burst_period{};
  Duration max_think_time{};  // Between the calls of a burst.
  uint64_t call_count = 0;    // Of all actors together, approximately.
  double reopen_probability = 0;
};

// Runs the applications on all clients and records their history.
class Workload {
 public:
  Workload(SimulatedCluster& cluster, WorkloadOptions options);

  // Starts the actors, on clients that are connected.
  void start_actors();
  // Makes the actors finish their current calls and close their files.
  void stop_actors() { is_stopping_ = true; }
  [[nodiscard]] bool is_idle() const;
  // Describes the calls in progress, one per line.
  [[nodiscard]] std::string describe_pending_calls() const;

  void crash_client(size_t index, StopMode mode);
  // Calls Client::disconnect() while the actors continue, and then ends the process.
  void disconnect_client(size_t index);
  // Starts a client that is not running, and its actors.
  void restart_client(size_t index);
  // The end of this session is not a failure of the run.
  void record_eviction(SessionId session) { evicted_sessions_.insert(session); }
  void record_full_disk(Duration end_time) {
    full_disk_end_time_ = std::max(full_disk_end_time_.value_or(end_time), end_time);
  }

  // Reads the size and all written ranges of every file through a new client.
  Status read_all_files();
  // Checks the history, and that sessions expired and flushes were refused only with a cause.
  [[nodiscard]] Status check_results() const;

  History& get_history() { return recording_.history; }
  [[nodiscard]] const WorkloadOptions& get_options() const { return options_; }
  [[nodiscard]] Duration get_time_to_next_burst() const;

 private:
  struct Actor {
    ActorPlan plan;
    RecordingClient::Handle handle;
    StepList steps;
    size_t running_call_count = 0;
    uint64_t burst_calls_left = 0;
    bool is_finished = false;
  };
  struct Session {
    std::string client_name;
    Revision creation_revision = 0;
  };
  struct Application {
    std::unique_ptr<RecordingClient> client;
    std::list<Actor> actors;
    bool is_disconnecting = false;
  };

  void start_application(size_t client_index);
  void schedule_actor(Actor& actor);
  void run_actor(Actor& actor);
  void handle_step_result(Actor& actor, const Operation& operation);
  Status read_file(size_t client_index, const ActorPlan& plan);
  void observe_message(const MessageView& message);
  void observe_map(const ClusterMap& map);
  void observe_suspensions(const wire::Session& session);
  void record_session_loss(SessionId session);
  void check_silence(SessionId session, Duration silence, std::string_view consequence);
  [[nodiscard]] bool may_refuse_space() const;

  SimulatedCluster& cluster_;
  WorkloadOptions options_;
  std::vector<ActorPlan> plans_;
  Recording recording_;
  std::map<size_t, Application> applications_;  // By client index, from connect to crash.
  std::map<SessionId, Session> sessions_;
  // By client name and ID of an unanswered request to the manager.
  std::map<std::pair<std::string, uint64_t>, SessionId> request_sessions_;
  std::set<SessionId> evicted_sessions_;
  std::optional<Duration> full_disk_end_time_;
  Revision observed_revision_ = 0;
  bool is_stopping_ = false;
  Status status_;
};

}  // namespace seamfs::simulation
