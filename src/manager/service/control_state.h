#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "manager/service/connection_table.h"
#include "manager/service/map_publisher.h"
#include "manager/service/options.h"
#include "manager/service/request_queue.h"
#include "manager/service/storage/committer.h"
#include "manager/service/storage/record_cache.h"
#include "manager/service/storage/split_keys.h"
#include "shared/cluster/cluster_map.h"
#include "shared/common/escape.h"

namespace seamfs {

// The error code of a request that needs a record that is not cached. The request has changed
// nothing, and is executed again once the record has been read.
inline constexpr int kCacheMiss = EINPROGRESS;

// Returns a duration on this clock that covers `duration` on the clock of any peer.
constexpr Duration add_drift_margin(Duration duration) { return duration * 103 / 100; }

// The parts of a manager that outlive a term.
struct ManagerContext {
  Runtime& runtime;
  MetadataStore& store;
  ConnectionTable& connections;
  const ManagerOptions& options;
  wire::ManagerStatistics& statistics;
};

using RecordMap = std::map<std::string, std::string>;  // Values by key.

template <typename Record>
Result<Record> parse_record(const std::string& key, const std::string& value) {
  Record record;
  if (!record.ParseFromString(value))
    return make_error(EIO, "corrupt metadata: key={}", quote_bytes(key));
  return record;
}

// The first records of a range. They may be fewer than its limit, but not none, if more follow.
struct RangePage {
  std::vector<KeyValue> records;
  std::optional<std::string> next_key;  // Nothing at the end of the range.
};

// A leader's state, and the batch of changes and responses that awaits the next transaction.
// Changes are made in place, and only while no transaction is in flight. They become visible to
// peers when the batch commits. If it does not, the whole state is discarded with the term.
class ControlState {
 public:
  using RangeHandler = std::move_only_function<void(const RangePage&)>;

  ControlState(const ManagerContext& context, Committer& committer);

  const ManagerContext context;
  metadata::Head head;
  ClusterMap map;
  // Records that the leader has just loaded. `map.files` takes them much faster together.
  wire::MapUpdate loaded_files;

  // Returns the time that this leader has spent able to process requests. It runs no faster than
  // the runtime's clock, and skips pauses of this process and waits for the store, so that they
  // never count against a peer.
  [[nodiscard]] TimePoint get_active_time() const { return active_time_; }
  // Also advances Head.service_time_ms.
  void advance_active_time();

  // Takes one of the records that a leader loads at the start, and removes its checksum. Returns
  // false if it is corrupt, or concerns only this class.
  bool load_record(KeyValue& record);
  // Checks that the loaded records are those that the head describes.
  void finish_load();
  // Returns the first sign of damage that the store could not repair (M6). From then on, no record
  // of a RangePage may be trusted.
  [[nodiscard]] const std::optional<Error>& get_corruption() const { return corruption_; }

  // Returns the revision that the open batch will have.
  [[nodiscard]] Revision get_next_revision() const { return head.revision() + 1; }
  // Sets the key to `record`, which has a field that is not the default.
  void put_record(const std::string& key, const google::protobuf::MessageLite& record);
  void delete_record(const std::string& key) { write_value(key, {}); }
  // An empty `value` deletes the key.
  void write_value(const std::string& key, std::string value);
  // Writes a record of the last transaction's results again, unless it has changed since.
  void rewrite_record(const KeyValue& record);
  // Returns a map to which each batch adds its writes when it is submitted.
  [[nodiscard]] std::shared_ptr<RecordMap> track_writes();
  // Applies `change` to the map and publishes it with the batch. The caller persists it.
  void change_map(wire::MapUpdate change);
  // For a change of `head` alone.
  void mark_changed() { batch_.is_changed = true; }
  [[nodiscard]] bool is_changed() const { return batch_.is_changed; }

  // Returns nothing if the key is absent. Fails with kCacheMiss and schedules a read if it is not
  // cached. Not for the keys that a leader loads at the start.
  template <typename Record>
  Result<std::optional<Record>> find_record(const std::string& key) {
    const std::string* value = cache_.find(key);
    if (value == nullptr) {
      batch_.missing_keys.insert(key);
      return std::unexpected(Error{kCacheMiss});
    }
    if (value->empty()) return std::nullopt;
    return parse_record<Record>(key, *value);
  }
  // Calls `handler` with the range as it is at the end of the batch.
  void read_range(RangeRead range, RangeHandler handler);

  // Responds as soon as all earlier changes are committed and the term is known to be current.
  void respond(Caller caller, wire::ManagerResponse response);
  void respond(Caller caller, const Result<wire::NamespaceReply>& reply);
  void respond_with_error(Caller caller, const Error& error);
  // For a call that changed the namespace. Also waits for confirm_backup() (M7).
  void respond_after_backup(Caller caller, const wire::NamespaceReply& reply);
  // As respond_after_backup(), for an operator's change that must also work with one server.
  void respond_after_any_backup(Caller caller, wire::ManagerResponse response);
  [[nodiscard]] bool awaits_any_backup() const { return !responses_after_any_backup_.empty(); }
  // No second server runs, and a disk has stored `revision`.
  void confirm_single_backup(Revision revision);
  // Makes the open batch's responses also wait until two servers have stored its revision, so that
  // a recovery without one server can tell that its source has every restore.
  void record_restore();
  // A recovery will have the changes up to `revision`, or know that it lacks some. Two servers have
  // stored `redundant_revision`.
  void confirm_backup(Revision revision, Revision redundant_revision);
  // Returns the newest revision for which a response waits, or 0.
  [[nodiscard]] Revision get_awaited_backup_revision() const;
  // Precedes a server's respond_with_grant(). See MapPublisher::prepare_server().
  Status prepare_subscription(const Request& request) {
    return publisher_.prepare_server(request.connection,
                                     request.message.heartbeat().file_digests());
  }
  // Responds after a transaction that starts later than this call (L5), and subscribes the
  // connection to the map. Starts that transaction only if `is_urgent`.
  void respond_with_grant(Caller caller, wire::ManagerResponse response, bool is_urgent);

  [[nodiscard]] size_t get_operation_count() const;
  [[nodiscard]] size_t get_byte_count() const { return batch_.byte_count; }
  // True if further requests must wait for the next batch.
  [[nodiscard]] bool is_batch_full() const;
  // Starts a transaction if the batch needs one or `is_commit_due`. Calls `handle_completion`
  // after it has published the changes and sent the responses.
  void submit_batch(bool is_commit_due, Task handle_completion);

 private:
  struct Response {
    ConnectionId connection = 0;
    wire::ManagerResponse message;
    bool is_grant = false;
    bool awaits_backup = false;
    bool accepts_single_backup = false;
  };
  using ResponseQueue = std::deque<std::pair<Revision, Response>>;
  struct PendingRead {
    RangeRead range;
    RangeHandler handler;
    std::string narrowed_end;
  };
  struct Batch {
    RecordMap writes;  // An empty value deletes the key.
    size_t byte_count = 0;
    size_t snapshot_byte_count = 0;  // For the connections that it subscribes.
    bool is_changed = false;
    std::optional<wire::MapUpdate> map_update;
    std::vector<Response> responses;
    bool has_urgent_response = false;
    std::set<std::string> missing_keys;
    std::vector<PendingRead> range_reads;
    size_t range_key_count = 0;
  };

  std::vector<RangeRead> prepare_reads();
  // Removes the checksum. Returns false, and replaces the value, if the record is corrupt.
  bool verify_record(KeyValue& record);
  void index_state_record(const std::string& key, const std::string& value);
  [[nodiscard]] bool writes_checksums() const {
    return head.checksum_state() != metadata::Head::NO_RECORDS;
  }
  void send_responses(ResponseQueue& responses, Revision max_revision);
  void complete_commit();
  void complete_reads(ReadResults results);

  Committer& committer_;
  MapPublisher publisher_{context.runtime, context.connections, map,
                          context.options.max_snapshot_file_bytes};
  RecordCache cache_;
  Batch batch_;
  SplitKeys split_keys_;
  absl::flat_hash_map<std::string, uint32_t> state_checksums_;  // By key.
  uint32_t state_digest_ = 0;
  std::optional<Error> corruption_;
  ResponseQueue responses_after_backup_;
  ResponseQueue responses_after_any_backup_;
  Revision backup_revision_ = 0;
  Revision last_restore_revision_ = 0;
  std::vector<std::weak_ptr<RecordMap>> write_trackers_;
  TimePoint active_time_;
  TimePoint last_advance_time_;
};

}  // namespace seamfs
