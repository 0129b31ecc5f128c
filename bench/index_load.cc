// Loads a file's index with the commits and lookups of a survey, without storing or fetching any
// byte. The references name stripes that do not exist, so the file is unreadable: use a cluster
// that has no other data. Each node has its own session and the product's routing.

#include <fcntl.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <list>
#include <stdexcept>
#include <thread>

#include "client/api/open_path.h"
#include "client/data/routing/band_resolver.h"
#include "client/filesystem/session_manager.h"
#include "shared/common/callbacks.h"
#include "shared/protocol/conversions.h"
#include "shared/protocol/packed_references.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;
using client::Reply;

constexpr uint64_t kRecordBytes = 47'008;
constexpr uint64_t kHeaderBytes = 3600;
constexpr uint64_t kRecordsPerBatch = 32;
constexpr uint32_t kDataCount = 12;

struct LoadOptions {
  std::string cluster_file;
  std::string file_name = "index-load";
  uint32_t writer_count = 1000;
  uint32_t reader_count = 100;
  uint64_t batch_count = 100;
  uint64_t first_batch = 0;
  double records_per_second = 0;
  uint64_t max_lead = 2;
  uint32_t slice_index = 0;
  uint32_t slice_count = 1;
  double start_time = 0;
  unsigned thread_count = 4;
  bool uses_spans = false;
};

// What all nodes of this process share.
struct Workload {
  LoadOptions options;
  FileLayout layout;
  uint32_t local_writer_count = 0;
  std::vector<std::atomic<uint32_t>> finished_counts;  // Of the local writers, by batch.
  std::atomic<int64_t> start_time_ns = INT64_MAX;
  std::atomic<uint32_t> ready_node_count;
  std::atomic<uint32_t> finished_node_count;
  std::atomic<uint64_t> saved_record_count;
  std::atomic<uint64_t> found_record_count;
  std::atomic<uint64_t> commit_count;

  [[nodiscard]] StridedRange get_slots(uint32_t writer, uint64_t batch, uint64_t count = 1) const {
    const uint64_t stride = options.writer_count * kRecordBytes;
    const uint64_t row = (options.first_batch + batch) * kRecordsPerBatch;
    return {kHeaderBytes + row * stride + writer * kRecordBytes, kRecordBytes, stride,
            count * kRecordsPerBatch};
  }
};

template <typename T>
T get_value(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return *std::move(result);
}

template <typename T>
void check_success(const Result<T>& result) {
  SEAMFS_CHECK(result.has_value(), "{}", result.error().message);
}

std::vector<ByteRange> list_pieces(const StridedRange& slots) {
  std::vector<ByteRange> pieces;
  for (uint64_t index = 0; index < slots.count; ++index) {
    for_each_piece(slots.get_slot(index), [&](ByteRange piece) { pieces.push_back(piece); });
  }
  return pieces;
}

// Stands in for the CRC32C of the bytes, and lets a reader verify the reference.
uint32_t make_checksum(uint64_t offset) { return (offset * offset * 0x9e3779b97f4a7c15) >> 32; }

class Node : private client::RequestRouter::Listener {
 public:
  Node(Transport& transport, const ClientOptions& options, Workload& workload)
      : workload_(workload),
        layout_(workload.layout),
        transport_(transport),
        sessions_(transport, transport, options) {}

  void connect() {
    sessions_.start([this](const Status& status) {
      check_success(status);
      sessions_.declare_file(
          layout_.inode, /*access_token=*/0, [this](const Result<Session*>& session) {
            check_success(session);
            router_.emplace(transport_, transport_, **session,
                            static_cast<client::RequestRouter::Listener&>(*this));
            router_->apply_map();
            map_revision_ = get_map().revision;
            router_->get_links().acquire_file_groups(layout_.list_all_groups());
            bands_.emplace(transport_, *router_, layout_);
            prepare_load();
          });
    });
  }

  void disconnect(Task on_stopped) {
    router_->stop();
    bands_.reset();
    router_.reset();
    sessions_.stop(/*is_clean=*/true, std::move(on_stopped));
  }

  // Called every millisecond, once the load has started.
  void run_periodic_work() {
    if (std::exchange(map_revision_, get_map().revision) != get_map().revision)
      router_->apply_map();
    continue_load();
  }

 protected:
  virtual void prepare_load() = 0;
  virtual void continue_load() = 0;
  [[nodiscard]] const ClusterMap& get_map() const { return sessions_.get_map(); }

  Workload& workload_;
  FileLayout layout_;
  Transport& transport_;
  SessionManager sessions_;
  std::optional<client::RequestRouter> router_;
  std::optional<client::BandResolver> bands_;
  CallbackScope scope_;

 private:
  void handle_lookup_revoke(InodeId /*inode*/, ByteRange /*range*/) override {}
  void handle_refused_overwrite(InodeId /*inode*/, ByteRange /*range*/) override {}
  void fill_report(GroupId /*group*/, wire::LeaseReport& /*report*/) override {}
  void handle_callback(const wire::DataResponse& response) override {
    SEAMFS_CHECK(response.callback().kind() == wire::Callback::FLUSH, "a lease was revoked");
    wire::DataRequest request = client::make_request(response.group(), response.inode());
    request.mutable_callback_reply()->set_id(response.callback().id());
    request.mutable_callback_reply()->set_is_complete(true);
    router_->notify(std::move(request));
  }
  void handle_suspension(const wire::Session& session) override {
    SEAMFS_CHECK(false, "session={} was suspended", session.id());
  }

  Revision map_revision_ = 0;
};

// Commits one batch at a time, under one lease in each group.
class Writer : public Node {
 public:
  Writer(Transport& transport, const ClientOptions& options, Workload& workload, uint32_t index)
      : Node(transport, options, workload), index_(index) {}

 private:
  void prepare_load() override {
    const std::vector<GroupId> groups = layout_.list_all_groups();
    for (const GroupId group : groups) {
      router_->submit(scope_, client::make_lease_request(layout_, group, get_all_slots()),
                      [this, group](const Result<Reply>& reply) {
                        check_success(reply);
                        leases_[group] = reply->response->lease();
                        SEAMFS_CHECK(reply->response->has_lease(), "writer={} got no lease",
                                     index_);
                        if (leases_.size() == layout_.group_count) ++workload_.ready_node_count;
                      });
    }
  }

  void fill_report(GroupId group, wire::LeaseReport& report) override {
    if (const auto lease = leases_.find(group); lease != leases_.end()) {
      *report.add_leases() = lease->second;
    }
  }

  [[nodiscard]] StridedRange get_all_slots() const {
    return workload_.get_slots(index_, 0, workload_.options.batch_count);
  }

  [[nodiscard]] bool is_batch_due() const {
    const LoadOptions& options = workload_.options;
    if (batch_ >= options.max_lead &&
        workload_.finished_counts[batch_ - options.max_lead] < workload_.local_writer_count) {
      return false;
    }
    // Paced writers have evenly spread phases.
    const auto record_count =
        static_cast<double>((batch_ * options.writer_count + index_) * kRecordsPerBatch);
    const auto elapsed_ns = transport_.get_wall_time_ns() - workload_.start_time_ns;
    return options.records_per_second == 0 ||
           static_cast<double>(elapsed_ns) / 1e9 >= record_count / options.records_per_second;
  }

  void continue_load() override {
    if (is_busy_ || batch_ == workload_.options.batch_count || !is_batch_due()) return;
    is_busy_ = true;
    if (batch_ == 0) evidence_.start_time = transport_.get_time();
    const StridedRange slots = workload_.get_slots(index_, batch_);
    // A writer that continues a file has written it from the start.
    evidence_.range = {0, slots.get_bounds().end};
    evidence_.stride = workload_.options.uses_spans ? 0 : slots.stride;
    bands_->resolve_range(slots.get_bounds(), evidence_, [this, slots](const Status& status) {
      check_success(status);
      bands_->observe_write(slots.get_slot(slots.count - 1), evidence_);
      commit_batch(slots);
    });
  }

  [[nodiscard]] std::map<GroupId, ExtentList> make_references(const StridedRange& slots) const {
    const wire::StripeSet& set = get_map().stripe_sets.rbegin()->second;
    const StripeId stripe = sessions_.get_session()->get_id() << 32 | (batch_ + 1);
    const std::vector<ByteRange> pieces = list_pieces(slots);
    std::map<GroupId, ExtentList> references;
    StripeReference reference{.stripe = stripe, .set = set.id()};
    for (size_t index = 0; index < pieces.size(); ++index) {
      const uint32_t fragment = index * kDataCount / pieces.size();
      reference.position =
          fragment == reference.fragment_index ? reference.get_stored_range().end : 0;
      reference.fragment_index = fragment;
      const auto member = (make_checksum(stripe + index_) + fragment) % set.members().size();
      reference.holder = set.members(static_cast<int>(member)).target();
      reference.stored_bytes = reference.length = pieces[index].size();
      const uint64_t offset = pieces[index].begin;
      references[layout_.get_group(offset)].push_back(
          {offset, {}, make_checksum(offset), reference});
    }
    return references;
  }

  void commit_batch(const StridedRange& slots) {
    for (const auto& [group, references] : make_references(slots)) {
      wire::DataRequest request = client::make_request(group, layout_);
      for (const Extent& extent : references) {
        encode_band(layout_, extent.offset, request.mutable_layout());
      }
      request.mutable_flush()->set_stripe_revision(get_map().revision);
      request.mutable_flush()->set_packed_references(pack_references(references));
      ++pending_count_;
      ++workload_.commit_count;
      router_->submit(scope_, std::move(request),
                      [this, group, end = slots.get_bounds().end](const Result<Reply>& reply) {
                        check_success(reply);
                        finish_commit(group, end);
                      });
    }
  }

  void finish_commit(GroupId group, uint64_t end) {
    wire::Lease& lease = leases_.at(group);
    router_->send_release(group, layout_.inode, lease.id(), {0, end}, /*is_lazy=*/true);
    lease.mutable_windows(0)->set_begin(end);
    if (--pending_count_ > 0) return;
    workload_.saved_record_count += kRecordsPerBatch;
    ++workload_.finished_counts[batch_++];
    is_busy_ = false;
    if (batch_ < workload_.options.batch_count) return continue_load();
    for (const auto& [id, held] : std::exchange(leases_, {})) {
      router_->send_release(id, layout_.inode, held.id(), kWholeFile, /*is_lazy=*/false);
    }
    ++workload_.finished_node_count;
  }

  uint32_t index_;
  std::map<GroupId, wire::Lease> leases_;
  client::StrideEvidence evidence_;
  uint64_t batch_ = 0;
  size_t pending_count_ = 0;
  bool is_busy_ = false;
};

// Has the lookups of the next two batches of each of its writers waiting at the primaries.
class Reader : public Node {
 public:
  Reader(Transport& transport, const ClientOptions& options, Workload& workload, uint32_t index)
      : Node(transport, options, workload), index_(index) {}

 private:
  static constexpr uint64_t kWindowBatchCount = 2;

  void prepare_load() override { ++workload_.ready_node_count; }

  void continue_load() override {
    if (std::exchange(is_started_, true)) return;
    const LoadOptions& options = workload_.options;
    for (uint32_t writer = index_; writer < options.writer_count; writer += options.reader_count) {
      for (uint64_t batch = 0; batch < std::min(kWindowBatchCount, options.batch_count); ++batch) {
        ++active_count_;
        read_batch(writer, batch);
      }
    }
  }

  void read_batch(uint32_t writer, uint64_t batch) {
    const StridedRange slots = workload_.get_slots(writer, batch);
    bands_->resolve_range(slots.get_bounds(), std::nullopt, [=, this](const Status& status) {
      check_success(status);
      bands_->observe_read(slots.get_bounds());
      const std::vector<ByteRange> pieces = list_pieces(slots);
      join_all<void>(
          pieces.size(),
          [&](size_t index, Callback<void> done) { look_up_piece(pieces[index], std::move(done)); },
          [=, this](const auto& /*results*/) { finish_batch(writer, batch); });
    });
  }

  // A PREFETCH read is the only kind whose references the router does not fetch.
  void look_up_piece(ByteRange piece, Callback<void> callback) {
    router_->submit(
        scope_, client::make_read_request(layout_, piece, wire::ReadRequest::PREFETCH),
        [this, piece, callback = std::move(callback)](const Result<Reply>& reply) mutable {
          check_success(reply);
          if (reply->response->is_deferred()) return;
          if (reply->extents.empty()) return look_up_piece(piece, std::move(callback));
          const Extent& extent = reply->extents.front();
          SEAMFS_CHECK(extent.get_range() == piece && extent.checksum == make_checksum(piece.begin),
                       "wrong reference at offset={}", piece.begin);
          callback({});
        });
  }

  void finish_batch(uint32_t writer, uint64_t batch) {
    workload_.found_record_count += kRecordsPerBatch;
    if (batch + kWindowBatchCount < workload_.options.batch_count) {
      read_batch(writer, batch + kWindowBatchCount);
    } else if (--active_count_ == 0) {
      ++workload_.finished_node_count;
    }
  }

  uint32_t index_;
  size_t active_count_ = 0;
  bool is_started_ = false;
};

// The nodes that share a thread.
class NodeGroup {
 public:
  explicit NodeGroup(const TransportOptions& options)
      : transport_(get_value(Transport::create(options))) {}
  ~NodeGroup() { transport_->stop(); }

  template <typename NodeType>
  void add_node(const ClientOptions& options, Workload& workload, uint32_t index) {
    transport_->run_exclusive([&] {
      nodes_.emplace_back(std::make_unique<NodeType>(*transport_, options, workload, index))
          ->connect();
    });
  }
  void start_load() {
    transport_->run_exclusive([this] { run_periodic_work(); });
  }
  void disconnect_nodes(std::atomic<uint32_t>& connected_count) {
    transport_->run_exclusive([&] {
      timer_.cancel();
      for (const auto& node : nodes_) node->disconnect([&connected_count] { --connected_count; });
    });
  }

 private:
  void run_periodic_work() {
    for (const auto& node : nodes_) node->run_periodic_work();
    timer_.start(1ms, [this] { run_periodic_work(); });
  }

  std::unique_ptr<Transport> transport_;
  std::vector<std::unique_ptr<Node>> nodes_;
  Timer timer_{*transport_};
};

void wait_until(const auto& condition) {
  while (!condition()) std::this_thread::sleep_for(1ms);
}

int64_t get_wall_time_ns() { return std::chrono::system_clock::now().time_since_epoch() / 1ns; }

// Prints one JSON object each second, and one at the end.
void report_progress(const Workload& workload, uint32_t node_count) {
  for (int64_t second = 0;; ++second) {
    const int64_t time_ns = workload.start_time_ns + second * 1'000'000'000;
    const auto is_finished = [&] { return workload.finished_node_count == node_count; };
    wait_until([&] { return is_finished() || get_wall_time_ns() >= time_ns; });
    const bool is_last = is_finished();
    fmt::print(
        "{{\"seconds\": {:.3f}, \"saved_records\": {}, \"found_records\": {}, \"commits\": {}}}\n",
        static_cast<double>(get_wall_time_ns() - workload.start_time_ns) / 1e9,
        workload.saved_record_count.load(), workload.found_record_count.load(),
        workload.commit_count.load());
    std::fflush(stdout);
    if (is_last) return;
  }
}

void run_load(const LoadOptions& options) {
  constexpr uint32_t kMaxConnectingNodeCount = 16;
  if (options.slice_index >= options.slice_count || options.reader_count > options.writer_count) {
    throw std::runtime_error("--slice must be below --slices, and --readers at most --writers");
  }
  const ClientConfig config = get_value(load_client_config(options.cluster_file));
  const auto client = get_value(BlockingClient::connect(config));
  const HandleId handle = get_value(open_path(*client, options.file_name, O_RDWR | O_CREAT, 0600));
  const auto attributes = get_value(client->call(&Client::get_file_attributes, handle));
  if (get_value(client->call(&Client::get_cluster_map)).stripe_sets.empty()) {
    throw std::runtime_error("the cluster has no stripe set");
  }
  Workload workload{.options = options,
                    .layout = get_file_layout(attributes.inode),
                    .finished_counts = std::vector<std::atomic<uint32_t>>(options.batch_count)};

  std::deque<NodeGroup> groups;
  while (groups.size() < options.thread_count) groups.emplace_back(config.transport);
  uint32_t node_count = 0;
  const auto select_group = [&]() -> NodeGroup& {
    wait_until([&] { return node_count < workload.ready_node_count + kMaxConnectingNodeCount; });
    return groups[node_count++ % groups.size()];
  };
  for (uint32_t index = options.slice_index; index < options.writer_count;
       index += options.slice_count) {
    ++workload.local_writer_count;
    select_group().add_node<Writer>(config.client, workload, index);
    if (index < options.reader_count)
      select_group().add_node<Reader>(config.client, workload, index);
  }
  wait_until([&] { return workload.ready_node_count == node_count; });
  const auto start_time_ns = static_cast<int64_t>(options.start_time * 1e9);
  workload.start_time_ns = start_time_ns != 0 ? start_time_ns : get_wall_time_ns();
  wait_until([&] { return get_wall_time_ns() >= workload.start_time_ns; });
  for (NodeGroup& group : groups) group.start_load();
  report_progress(workload, node_count);

  std::atomic<uint32_t> connected_count = node_count;
  for (NodeGroup& group : groups) group.disconnect_nodes(connected_count);
  wait_until([&] { return connected_count == 0; });
}

}  // namespace
}  // namespace seamfs

int main(int argument_count, char** arguments) try {
  CLI::App app("Commits and looks up a survey's references without its bytes. Prints JSON lines");
  seamfs::LoadOptions options;
  app.option_defaults()->always_capture_default();
  app.add_option("CLUSTER_FILE", options.cluster_file)->required();
  app.add_option("--file", options.file_name, "Is created if necessary, and is kept");
  app.add_option("--writers", options.writer_count, "Of all slices")->check(CLI::Range(1, 100'000));
  app.add_option("--readers", options.reader_count, "Of all slices");
  app.add_option("--batches", options.batch_count, "Of 32 records, for each writer")
      ->check(CLI::Range(1, 10'000'000));
  app.add_option("--first-batch", options.first_batch, "Continues a file, or leaves a hole");
  app.add_option("--rate", options.records_per_second,
                 "Records a second of all slices; 0: unpaced");
  app.add_option("--max-lead", options.max_lead, "Batches ahead of the slice's slowest writer")
      ->check(CLI::PositiveNumber);
  app.add_option("--slices", options.slice_count, "Processes that share the nodes");
  app.add_option("--slice", options.slice_index, "This process, from 0");
  app.add_option("--start-time", options.start_time, "Seconds since 1970; 0: once connected");
  app.add_option("--threads", options.thread_count)->check(CLI::Range(1, 256));
  app.add_flag("--spans", options.uses_spans, "Propose no columns");
  CLI11_PARSE(app, argument_count, arguments);
  seamfs::run_load(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
