#include "simulation/cluster/scripted_file.h"

#include <sys/stat.h>

#include <cstring>

#include "shared/protocol/conversions.h"

namespace seamfs::simulation {
namespace {

Callback<ReadResult> make_read_callback(uint64_t offset, Callback<std::string> callback) {
  return [offset, callback = std::move(callback)](Result<ReadResult> result) mutable {
    if (!result) return callback(std::unexpected(result.error()));
    callback(flatten_read_result(offset, *result));
  };
}

wire::Inode create_file(SimulatedCluster& cluster, size_t client_index, const std::string& name) {
  const auto start = [name](Client& client, Callback<CreateResult> callback) {
    wire::NamespaceRequest::Create request;
    request.set_mode(S_IFREG | 0644);
    client.create(kRootInode, name, request, std::move(callback));
  };
  const auto created =
      start_client_call<CreateResult>(cluster, client_index, start).wait_for_result();
  SEAMFS_CHECK(created.has_value(), "cannot create name={}: {}", name, created.error().message);
  return created->inode;
}

}  // namespace

std::string flatten_read_result(uint64_t offset, const ReadResult& result) {
  std::string bytes(result.length, '\0');
  ByteRange remainder{offset, offset + result.length};
  for (const Extent& extent : result.extents) {
    SEAMFS_CHECK(remainder.contains(extent.get_range()),
                 "read returned extent offset={} length={} outside [{}, {})", extent.offset,
                 extent.data.size(), remainder.begin, remainder.end);
    std::memcpy(bytes.data() + (extent.offset - offset), extent.data.data(), extent.data.size());
    remainder.begin = extent.get_range().end;
  }
  return bytes;
}

template <typename T, typename Start>
PendingCall<T> ScriptedFile::start_call(Start start) {
  return start_client_call<T>(*cluster_, client_index_,
                              [handle = handle_, start](Client& client, Callback<T> callback) {
                                start(client, handle, std::move(callback));
                              });
}

ScriptedFile::ScriptedFile(SimulatedCluster& cluster, size_t client_index, const std::string& name)
    : ScriptedFile(cluster, client_index, create_file(cluster, client_index, name)) {}

ScriptedFile::ScriptedFile(SimulatedCluster& cluster, size_t client_index, wire::Inode file)
    : cluster_(&cluster), client_index_(client_index), inode_(std::move(file)) {
  const auto open_file = [inode = inode_.id()](Client& client, Callback<HandleId> callback) {
    client.open(inode, std::move(callback));
  };
  const auto handle =
      start_client_call<HandleId>(cluster, client_index, open_file).wait_for_result();
  SEAMFS_CHECK(handle.has_value(), "cannot open inode={}: {}", inode_.id(), handle.error().message);
  handle_ = *handle;
}

PendingCall<void> ScriptedFile::start_write(uint64_t offset, std::string bytes) {
  const ExtentList extents = copy_to_extents(offset, std::as_bytes(std::span(bytes)));
  return start_call<void>([extents](Client& client, HandleId handle, auto callback) {
    client.write(handle, extents, std::move(callback));
  });
}

PendingCall<uint64_t> ScriptedFile::start_append(std::string bytes) {
  const Buffer data = Buffer::copy_from(std::as_bytes(std::span(bytes)));
  return start_call<uint64_t>([data](Client& client, HandleId handle, auto callback) {
    client.append(handle, data, /*is_lock_held=*/false, std::move(callback));
  });
}

PendingCall<void> ScriptedFile::start_sync() {
  return start_call<void>(std::mem_fn(&Client::sync));
}

PendingCall<void> ScriptedFile::start_close() {
  return start_call<void>(std::mem_fn(&Client::close));
}

PendingCall<std::string> ScriptedFile::start_read(ByteRange range) {
  return start_call<std::string>([range](Client& client, HandleId handle, auto callback) {
    client.read(handle, range, make_read_callback(range.begin, std::move(callback)));
  });
}

PendingCall<std::string> ScriptedFile::start_read_when_saved(ByteRange range, Duration timeout) {
  return start_call<std::string>([range, timeout](Client& client, HandleId handle, auto callback) {
    client.read_when_saved(handle, range, timeout,
                           make_read_callback(range.begin, std::move(callback)));
  });
}

PendingCall<uint64_t> ScriptedFile::start_get_size() {
  return start_call<uint64_t>([](Client& client, HandleId handle, auto callback) {
    client.get_file_attributes(
        handle, [callback = std::move(callback)](Result<FileAttributes> attributes) mutable {
          if (!attributes) return callback(std::unexpected(attributes.error()));
          const Status status = attributes->check_size();
          callback(status ? Result<uint64_t>(attributes->size) : std::unexpected(status.error()));
        });
  });
}

PendingCall<void> ScriptedFile::start_truncate(uint64_t size) {
  return start_call<void>([size](Client& client, HandleId handle, auto callback) {
    client.truncate_file(handle, size, std::move(callback));
  });
}

PendingCall<void> ScriptedFile::start_lock(wire::FileLock::Mode mode, ByteRange range,
                                           bool is_blocking) {
  wire::LockRequest request;
  request.set_is_blocking(is_blocking);
  request.mutable_lock()->set_mode(mode);
  request.mutable_lock()->set_owner(handle_);
  encode_range(range, request.mutable_lock()->mutable_range());
  return start_call<void>([request](Client& client, HandleId handle, auto callback) {
    client.lock(handle, request, [callback = std::move(callback)](auto result) mutable {
      callback(result ? Status() : std::unexpected(result.error()));
    });
  });
}

Status ScriptedFile::save(uint64_t offset, std::string bytes) {
  SEAMFS_RETURN_IF_ERROR(write(offset, std::move(bytes)));
  return sync();
}

const wire::Group& ScriptedFile::get_group(uint64_t offset) const {
  return cluster_->get_map().groups.at(cluster_->get_layout(inode_).get_group(offset));
}

}  // namespace seamfs::simulation
