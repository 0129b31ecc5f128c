// The C API: calls on open files.
#include <fcntl.h>
#include <unistd.h>

#include "client/api/allocation.h"
#include "client/api/batch_read.h"
#include "client/api/batch_write.h"
#include "client/api/c_objects.h"
#include "client/api/exit_handler.h"
#include "client/api/open_path.h"
#include "client/api/permissions.h"
#include "client/api/posix_types.h"
#include "client/api/seek.h"

using namespace seamfs;

namespace {

BlockingClient& get_client(const seamfs_file* file) { return *file->owner->client; }

Status check_writable(const seamfs_file* file) {
  if ((file->flags & O_ACCMODE) != O_RDONLY) return {};
  return make_error(EBADF, "the file is not open for writing");
}

// For a call that changes the file's content.
Status prepare_change(const seamfs_file* file) {
  SEAMFS_RETURN_IF_ERROR(check_writable(file));
  BlockingClient& client = get_client(file);
  if (!client.may_have_set_id_files() || is_root_user()) return {};
  Completion<void> completion;
  client.run_exclusive([&](Client& locked_client) {
    locked_client.remove_set_id_bits(locked_client.get_handle_inode(file->handle),
                                     completion.make_callback());
  });
  // This fails only if the session or the file has ended or is sealed, and then so does the change.
  std::ignore = completion.wait();
  return {};
}

Status check_readable(const seamfs_file* file) {
  if ((file->flags & O_ACCMODE) != O_WRONLY) return {};
  return make_error(EBADF, "the file is not open for reading");
}

Status check_buffer(const void* buffer, size_t length) {
  if ((buffer != nullptr || length == 0) && length <= SSIZE_MAX) return {};
  return make_error(EINVAL, "invalid buffer: address={} length={}", buffer, length);
}

std::span<const std::byte> make_span(const void* buffer, size_t length) {
  return {static_cast<const std::byte*>(buffer), length};
}

bool must_sync_writes(const seamfs_file* file) {
  return (file->flags & O_DSYNC) != 0 || is_write_through();  // O_SYNC includes that bit.
}

// As run_c_call(), for a `body` that writes to `file`.
template <typename Body>
ssize_t run_write(seamfs_file* file, Body body) {
  if (const Status status = check_clients_running(); !status) report_failed_write(status.error());
  return run_c_call({file}, [&] {
    auto result = [&]() -> std::invoke_result_t<Body> {
      SEAMFS_RETURN_IF_ERROR(prepare_change(file));
      SEAMFS_RETURN_IF_ERROR(check_exit_timeout());
      return body();
    }();
    if (!result) report_failed_write(result.error());
    return result;
  });
}

// Returns the number of requests that succeeded.
ssize_t run_reads(seamfs_file* file, seamfs_read_request* requests, size_t count,
                  std::optional<Duration> timeout) {
  return run_c_call({file}, [&]() -> Result<ssize_t> {
    SEAMFS_RETURN_IF_ERROR(check_readable(file));
    SEAMFS_RETURN_IF_ERROR(check_buffer(requests, count));
    const std::span batch(requests, count);
    for (const auto& request : batch) {
      SEAMFS_RETURN_IF_ERROR(check_buffer(request.buffer, request.length));
    }
    const Status status = read_batch(get_client(file), file->handle, batch, timeout);
    if (!status) report_error(status.error());
    return std::ranges::count_if(batch, [](const auto& request) { return request.result >= 0; });
  });
}

ssize_t run_read(seamfs_file* file, seamfs_read_request request, std::optional<Duration> timeout) {
  const ssize_t status = run_reads(file, &request, 1, timeout);
  return status < 0 ? status : request.result;
}

Status set_lock(seamfs_file* file, int type, uint64_t offset, uint64_t length, bool is_blocking) {
  auto request = make_lock_request(wire::FileLock::POSIX, file->handle, type, offset, length);
  SEAMFS_RETURN_IF_ERROR(request);
  request->set_is_blocking(is_blocking);
  request->mutable_lock()->set_process_id(getpid());
  file->has_locks = true;
  SEAMFS_RETURN_IF_ERROR(get_client(file).lock(file->handle, std::move(*request)));
  return {};
}

}  // namespace

int seamfs_open(seamfs_client* client, const char* path, int flags, mode_t mode,
                seamfs_file** file) {
  return run_c_call({client, path, static_cast<void*>(file)}, [&]() -> Status {
    const auto handle = open_path(*client->client, path, flags, mode);
    SEAMFS_RETURN_IF_ERROR(handle);
    const std::lock_guard lock(client->mutex);
    *file = (client->files[*handle] = std::make_unique<seamfs_file>(client, *handle, flags)).get();
    return {};
  });
}

int seamfs_close(seamfs_file* file) {
  return run_c_call({file}, [&] {
    // An unlock fails only when the session or the file has ended, and with it the locks.
    if (file->has_locks) std::ignore = set_lock(file, F_UNLCK, 0, 0, false);
    const HandleId handle = file->handle;
    seamfs_client& owner = *file->owner;
    const Status saved = owner.client->call(&Client::sync_before_close, handle);
    const Status closed = owner.client->call(&Client::close, handle);
    const std::lock_guard lock(owner.mutex);
    owner.files.erase(handle);
    return saved ? closed : saved;
  });
}

ssize_t seamfs_pwrite(seamfs_file* file, const void* buffer, size_t length, uint64_t offset) {
  if (file != nullptr && (file->flags & O_APPEND) != 0) {
    return seamfs_append(file, buffer, length, nullptr);
  }
  return run_write(file, [&]() -> Result<size_t> {
    SEAMFS_RETURN_IF_ERROR(check_buffer(buffer, length));
    BlockingClient& client = get_client(file);
    SEAMFS_RETURN_IF_ERROR(client.write(file->handle, offset, make_span(buffer, length)));
    if (must_sync_writes(file)) {
      SEAMFS_RETURN_IF_ERROR(client.call(&Client::sync, file->handle));
    }
    return length;
  });
}

ssize_t seamfs_pwrite_batch(seamfs_file* file, seamfs_write_request* requests, size_t count) {
  return run_write(file, [&]() -> Result<ssize_t> {
    if ((file->flags & O_APPEND) != 0) {
      return make_error(EINVAL, "a batch of writes needs a file that is open without O_APPEND");
    }
    SEAMFS_RETURN_IF_ERROR(check_buffer(requests, count));
    const std::span batch(requests, count);
    for (const auto& request : batch) {
      SEAMFS_RETURN_IF_ERROR(check_buffer(request.buffer, request.length));
    }
    const Status status = write_batch(get_client(file), file->handle, batch);
    if (!status) {
      report_failed_write(status.error());
      report_error(status.error());
    }
    if (must_sync_writes(file)) {
      const Status saved = get_client(file).call(&Client::sync, file->handle);
      for (auto& request : batch) {
        if (!saved && request.result >= 0) request.result = -saved.error().code;
      }
      SEAMFS_RETURN_IF_ERROR(saved);
    }
    return std::ranges::count_if(batch, [](const auto& request) { return request.result >= 0; });
  });
}

ssize_t seamfs_append(seamfs_file* file, const void* buffer, size_t length, uint64_t* offset) {
  return run_write(file, [&]() -> Result<size_t> {
    SEAMFS_RETURN_IF_ERROR(check_buffer(buffer, length));
    if (length == 0 && offset == nullptr) return 0;
    const auto position =
        get_client(file).call(&Client::append, file->handle,
                              Buffer::copy_from(make_span(buffer, length)), /*is_lock_held=*/false);
    SEAMFS_RETURN_IF_ERROR(position);
    if (offset != nullptr) *offset = *position;
    return length;
  });
}

int seamfs_hint_writes(seamfs_file* file, uint64_t offset, uint64_t length, uint64_t stride,
                       uint64_t count) {
  return run_c_call({file}, [&]() -> Status {
    SEAMFS_RETURN_IF_ERROR(check_writable(file));
    const StridedRange pattern{offset, length, stride, count};
    if (!pattern.is_valid()) {
      return make_error(EINVAL, "invalid pattern: offset={} length={} stride={} count={}", offset,
                        length, stride, count);
    }
    get_client(file).run_exclusive(
        [&](Client& client) { client.hint_writes(file->handle, pattern); });
    return {};
  });
}

ssize_t seamfs_pread(seamfs_file* file, void* buffer, size_t length, uint64_t offset) {
  return run_read(file, {buffer, length, offset}, std::nullopt);
}

ssize_t seamfs_pread_wait(seamfs_file* file, void* buffer, size_t length, uint64_t offset,
                          uint32_t timeout_ms) {
  return run_read(file, {buffer, length, offset}, std::chrono::milliseconds(timeout_ms));
}

ssize_t seamfs_pread_batch(seamfs_file* file, seamfs_read_request* requests, size_t count) {
  return run_reads(file, requests, count, std::nullopt);
}

ssize_t seamfs_pread_wait_batch(seamfs_file* file, seamfs_read_request* requests, size_t count,
                                uint32_t timeout_ms) {
  return run_reads(file, requests, count, std::chrono::milliseconds(timeout_ms));
}

int seamfs_fsync(seamfs_file* file) {
  return run_c_call({file}, [&] { return get_client(file).call(&Client::sync, file->handle); });
}

int seamfs_fstat(seamfs_file* file, struct stat* attributes) {
  return run_c_call({file, attributes}, [&]() -> Status {
    const auto result = get_client(file).call(&Client::get_file_attributes, file->handle);
    SEAMFS_RETURN_IF_ERROR(result);
    SEAMFS_RETURN_IF_ERROR(result->check_size());
    *attributes = make_stat(*result);
    return {};
  });
}

int seamfs_ftruncate(seamfs_file* file, uint64_t size) {
  return run_c_call({file}, [&]() -> Status {
    SEAMFS_RETURN_IF_ERROR(prepare_change(file));
    return get_client(file).call_for(get_own_process(), &Client::truncate_file, file->handle, size);
  });
}

int seamfs_extend(seamfs_file* file, uint64_t size) {
  return run_c_call({file}, [&]() -> Status {
    SEAMFS_RETURN_IF_ERROR(prepare_change(file));
    return get_client(file).call(&Client::extend_file, file->handle, size);
  });
}

int seamfs_fallocate(seamfs_file* file, uint64_t offset, uint64_t length) {
  return run_c_call({file}, [&]() -> Status {
    SEAMFS_RETURN_IF_ERROR(prepare_change(file));
    return allocate_range(get_client(file), get_own_process(), file->handle, offset, length,
                          /*keeps_size=*/false);
  });
}

int64_t seamfs_seek_data(seamfs_file* file, uint64_t offset) {
  return run_c_call({file}, [&] { return find_data(get_client(file), file->handle, offset); });
}

int64_t seamfs_seek_hole(seamfs_file* file, uint64_t offset) {
  return run_c_call({file}, [&] { return find_hole(get_client(file), file->handle, offset); });
}

int seamfs_lock(seamfs_file* file, int type, uint64_t offset, uint64_t length, int is_blocking) {
  return run_c_call({file}, [&]() -> Status {
    if (type == F_RDLCK) SEAMFS_RETURN_IF_ERROR(check_readable(file));
    if (type == F_WRLCK) SEAMFS_RETURN_IF_ERROR(check_writable(file));
    return set_lock(file, type, offset, length, is_blocking != 0);
  });
}
