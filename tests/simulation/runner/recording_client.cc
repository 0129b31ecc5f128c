#include "simulation/runner/recording_client.h"

#include <sys/stat.h>

#include <bitset>

#include "shared/protocol/conversions.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;
using enum Operation::Kind;

ContentCodec get_codec(const RecordingClient::Handle& handle) {
  return handle.has_appends ? ContentCodec::create_uniform()
                            : ContentCodec::create_positional(handle.open->inode * 101);
}

void record_read_result(const ReadResult& result, const ContentCodec& codec, Operation& read) {
  read.size = result.length;
  ByteRange remainder{read.range.begin, read.range.begin + result.length};
  const auto add_run = [&](TaggedRange run) {
    if (run.range.empty()) return;
    auto& runs = read.returned_runs;
    if (runs.empty() || runs.back().tag != run.tag) runs.push_back(run);
    remainder.begin = runs.back().range.end = run.range.end;
  };
  for (const Extent& extent : result.extents) {
    SEAMFS_CHECK(remainder.contains(extent.get_range()), "extent offset={} length={} in {}",
                 extent.offset, extent.data.size(), read.describe());
    add_run({{remainder.begin, extent.offset}, kHoleTag});
    std::ranges::for_each(codec.decode_bytes(extent.offset, extent.data.get_bytes()), add_run);
  }
  add_run({remainder, kHoleTag});
}

}  // namespace

RecordingClient::RecordingClient(SimulatedCluster& cluster, size_t client_index,
                                 Recording& recording)
    : cluster_(cluster),
      client_(cluster.get_client(client_index)),
      runtime_(cluster.get_client_node(client_index).get_runtime()),
      name_(get_client_name(client_index)),
      recording_(recording) {}

Operation& RecordingClient::start_operation(Operation operation) {
  operation.client = name_;
  Operation& started =
      recording_.history.start_operation(std::move(operation), cluster_.get_time());
  if (cluster_.is_tracing()) cluster_.print_trace("CALL {}", started.describe());
  return started;
}

void RecordingClient::finish_operation(Operation& operation, Status status,
                                       const Completion& completion) {
  if (operation.session == 0) operation.session = recording_.newest_sessions[name_];
  recording_.history.finish_operation(operation, std::move(status), cluster_.get_time());
  if (cluster_.is_tracing()) cluster_.print_trace("RETURN {}", operation.describe());
  completion(operation);
}

template <typename T, typename Record>
Callback<T> RecordingClient::make_callback(Operation& operation, Completion completion,
                                           Record record) {
  return [this, &operation, completion = std::move(completion), record](Result<T> result) {
    if (result) record(*result);
    finish_operation(operation, result ? Status() : std::unexpected(result.error()), completion);
  };
}

Callback<void> RecordingClient::make_callback(Operation& operation, Completion completion) {
  return [this, &operation, completion = std::move(completion)](Status status) {
    finish_operation(operation, std::move(status), completion);
  };
}

void RecordingClient::open_file(const std::string& file_name, Handle& handle,
                                Completion completion) {
  Operation& open = start_operation({.kind = kOpen, .file_name = file_name});
  const auto record_handle = [this, &open, &handle](HandleId id) {
    open.session = client_.get_session_id();
    handle.open = &open;
    handle.id = id;
  };
  wire::NamespaceRequest::Create request;
  request.set_mode(S_IFREG | 0644);
  client_.create_for_open(
      kRootInode, file_name, request,
      [this, &open, completion, record_handle](Result<CreateResult> created) {
        if (!created) {
          return finish_operation(open, std::unexpected(created.error()), completion);
        }
        open.inode = created->inode.id();
        client_.open(open.inode, make_callback<HandleId>(open, completion, record_handle));
      });
}

Tag RecordingClient::allocate_tag(InodeId inode, ByteRange range) {
  std::vector<TaggedRange>& used_tags = recording_.used_tags[inode];
  std::bitset<UINT8_MAX + 1> is_used;
  for (const TaggedRange& used : used_tags) {
    if (used.range.overlaps(range)) is_used.set(used.tag);
  }
  for (size_t attempt = 0; attempt < UINT8_MAX; ++attempt) {
    const Tag tag = 1 + (used_tags.size() + attempt) % UINT8_MAX;
    if (!is_used[tag]) return used_tags.emplace_back(range, tag).tag;
  }
  return kHoleTag;
}

void RecordingClient::run_step(const Step& step, Handle& handle, Completion completion) {
  Operation draft{.kind = step.kind,
                  .session = handle.open->session,
                  .inode = handle.open->inode,
                  .open = handle.open,
                  .range = step.range,
                  .lock_kind = step.lock_kind,
                  .is_exclusive = step.is_exclusive};
  if (step.kind == kWrite || step.kind == kAppend) {
    draft.tag = allocate_tag(draft.inode, step.kind == kAppend ? kWholeFile : step.range);
    if (draft.tag == kHoleTag) draft.kind = kRead;  // The range has used up its tags.
  } else if (step.kind == kTruncate || step.kind == kExtend) {
    draft.size = step.range.begin;
  } else if (step.kind == kUnlink) {
    draft = {.kind = kUnlink, .file_name = handle.open->file_name};
  }
  if (step.hint) client_.hint_writes(handle.id, *step.hint);

  Operation& operation = start_operation(std::move(draft));
  switch (operation.kind) {
    case kWrite:
    case kAppend:
      return start_write(operation, handle, std::move(completion));
    case kRead:
    case kReadWhenSaved:
      return start_read(operation, handle, std::move(completion));
    case kLock:
    case kUnlock:
      return start_lock(operation, handle, step.is_blocking, std::move(completion));
    case kSync:
      return client_.sync(handle.id, make_callback(operation, std::move(completion)));
    case kClose:
      return client_.close(handle.id, make_callback(operation, std::move(completion)));
    case kTruncate:
      return client_.truncate_file(handle.id, operation.size,
                                   make_callback(operation, std::move(completion)));
    case kExtend:
      return client_.extend_file(handle.id, operation.size,
                                 make_callback(operation, std::move(completion)));
    case kListExtents:
      return start_listing(operation, handle, std::move(completion));
    case kUnlink:
      return client_.remove(kRootInode, operation.file_name, false,
                            make_callback(operation, std::move(completion)));
    case kGetSize:
      return client_.get_file_attributes(
          handle.id, make_callback<FileAttributes>(operation, std::move(completion),
                                                   [&operation](const auto& attributes) {
                                                     operation.size = attributes.size;
                                                   }));
    case kOpen:
      SEAMFS_CHECK(false, "kOpen is not a step");
  }
}

void RecordingClient::start_write(Operation& operation, const Handle& handle,
                                  Completion completion) {
  const auto bytes = get_codec(handle).encode_bytes(operation.range, operation.tag);
  if (operation.kind == kWrite) {
    client_.write(handle.id, copy_to_extents(operation.range.begin, bytes),
                  make_callback(operation, std::move(completion)));
    return;
  }
  const auto record_offset = [&operation](uint64_t offset) {
    operation.range = {offset, offset + operation.range.size()};
  };
  client_.append(handle.id, Buffer::copy_from(bytes), /*is_lock_held=*/false,
                 make_callback<uint64_t>(operation, std::move(completion), record_offset));
}

void RecordingClient::start_read(Operation& operation, const Handle& handle,
                                 Completion completion) {
  auto callback =
      make_callback<ReadResult>(operation, std::move(completion),
                                [&operation, codec = get_codec(handle)](const ReadResult& result) {
                                  record_read_result(result, codec, operation);
                                });
  if (operation.kind == kRead) return client_.read(handle.id, operation.range, std::move(callback));
  operation.timeout = cluster_.get_random().choose_value<Duration>({2ms, 50ms, 1500ms});
  client_.read_when_saved(handle.id, operation.range, operation.timeout, std::move(callback));
}

void RecordingClient::start_listing(Operation& operation, const Handle& handle,
                                    Completion completion) {
  const auto record_listing = [&operation](const ExtentListing& listing) {
    operation.range.end = std::min(operation.range.end, listing.listed_end);
    for (const auto& entry : listing.entries) {
      operation.listed_extents.emplace_back(decode_range(entry.range()), entry.writer_session());
    }
  };
  client_.list_extents(
      handle.id, operation.range, true,
      make_callback<ExtentListing>(operation, std::move(completion), record_listing));
}

void RecordingClient::start_lock(Operation& operation, Handle& handle, bool is_blocking,
                                 Completion completion) {
  wire::LockRequest request;
  wire::FileLock& lock = *request.mutable_lock();
  lock.set_kind(static_cast<wire::FileLock::Kind>(operation.lock_kind));
  lock.set_owner(handle.id);
  encode_range(operation.range, lock.mutable_range());
  if (operation.kind == kLock) {
    lock.set_mode(operation.is_exclusive ? wire::FileLock::EXCLUSIVE : wire::FileLock::SHARED);
    request.set_is_blocking(is_blocking);
    operation.is_blocking = is_blocking;
    handle.lock = &operation;
  } else {
    std::exchange(handle.lock, nullptr)->unlock = &operation;
  }
  const OperationId id = client_.lock(
      handle.id, request,
      make_callback<std::optional<wire::FileLock>>(operation, std::move(completion), [](auto&) {}));

  Random& random = cluster_.get_random();
  if (request.is_blocking() && random.draw_boolean(0.2)) {
    runtime_.schedule(random.draw_duration(0ms, 10ms), [this, &operation, handle = handle.id, id] {
      operation.is_cancelled = operation.finish == kNever;
      if (operation.is_cancelled) client_.cancel_lock(handle, id);
    });
  }
}

void RecordingClient::record_crash() {
  History& history = recording_.history;
  history.record_session_loss(recording_.newest_sessions[name_]);
  for (Operation& operation : history.operations) {
    if (operation.client == name_ && operation.finish == kNever && operation.open != nullptr) {
      history.finish_operation(operation, make_error(ECONNABORTED, "the client crashed"),
                               cluster_.get_time());
    }
  }
}

}  // namespace seamfs::simulation
