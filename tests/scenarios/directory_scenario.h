#pragma once

#include <sys/stat.h>

#include "scenarios/scenario.h"

namespace seamfs::simulation {

// A directory of small files that no node has open, with a round trip of 2 ms. Its files have the
// bytes of make_bytes(kContents).
struct DirectoryScenario {
  static constexpr size_t kWriter = 0;
  static constexpr size_t kReader = 1;
  static constexpr Duration kRoundTrip = 2ms;
  static constexpr ByteRange kContents{0, 3000};

  explicit DirectoryScenario(size_t file_count) {
    directory = create_entry(kWriter, kRootInode, "shots", S_IFDIR).value().inode.id();
    for (size_t index = 0; index < file_count; ++index) {
      inodes.push_back(create_entry(kWriter, directory, get_name(index)).value().inode.id());
      EXPECT_TRUE(write_and_close(kWriter, open_file(kWriter, inodes.back()), kContents, 1));
    }
    cluster.run_for(2s);
  }

  static std::string get_name(size_t index) { return fmt::format("{:03}", index); }

  template <typename T, typename Method, typename... Arguments>
  PendingCall<T> start_call(size_t node, Method method, Arguments... arguments) {
    return start_client_call<T>(cluster, node, [=](Client& client, Callback<T> callback) {
      (client.*method)(arguments..., std::move(callback));
    });
  }
  template <typename T, typename... Arguments>
  Result<T> run_call(Arguments... arguments) {
    return start_call<T>(arguments...).wait_for_result();
  }

  Result<CreateResult> create_entry(size_t node, InodeId parent, const std::string& name,
                                    uint32_t type = S_IFREG) {
    wire::NamespaceRequest::Create request;
    request.set_mode(type | 0755);
    return run_call<CreateResult>(node, &Client::create, parent, name, request);
  }
  HandleId open_file(size_t node, InodeId inode) {
    return run_call<HandleId>(node, &Client::open, inode).value();
  }
  Status write_and_close(size_t node, HandleId handle, ByteRange range, uint64_t version) {
    const std::string bytes = make_bytes(range, version);
    SEAMFS_RETURN_IF_ERROR(
        run_call<void>(node, &Client::write, handle,
                       copy_to_extents(range.begin, std::as_bytes(std::span(bytes)))));
    return run_call<void>(node, &Client::close, handle);
  }
  Status list_directory(size_t node = kReader) {
    SEAMFS_RETURN_IF_ERROR(run_call<DirectoryPage>(node, &Client::read_directory, directory, ""));
    return {};
  }
  Result<wire::Inode> look_up_file(size_t index, size_t node = kReader) {
    SEAMFS_RETURN_IF_ERROR(run_call<wire::Inode>(node, &Client::lookup, kRootInode, "shots"));
    return run_call<wire::Inode>(node, &Client::lookup, directory, get_name(index));
  }
  Result<FileAttributes> stat_file(size_t index, size_t node = kReader) {
    const auto inode = look_up_file(index, node);
    SEAMFS_RETURN_IF_ERROR(inode);
    return run_call<FileAttributes>(node, &Client::get_attributes, inode->id());
  }
  // Makes the calls of tar.
  Result<std::string> archive_file(size_t index, size_t node = kReader) {
    const auto attributes = stat_file(index, node);
    SEAMFS_RETURN_IF_ERROR(attributes);
    const auto handle = run_call<HandleId>(node, &Client::open_for_reading, attributes->inode.id());
    SEAMFS_RETURN_IF_ERROR(handle);
    std::string bytes;
    for (const ByteRange range : {ByteRange{0, 1000}, ByteRange{1000, attributes->size}}) {
      const auto result = run_call<ReadResult>(node, &Client::read, *handle, range);
      SEAMFS_RETURN_IF_ERROR(result);
      bytes += flatten_read_result(range.begin, *result);
    }
    SEAMFS_RETURN_IF_ERROR(run_call<void>(node, &Client::close, *handle));
    return bytes;
  }

  SimulatedCluster cluster{
      {.network = {.min_latency = kRoundTrip / 2, .max_latency = kRoundTrip / 2},
       .manager = {.group_count = 4, .trash_retention = 1h}}};
  const Status connection_status = cluster.connect_clients();
  InodeId directory = 0;
  std::vector<InodeId> inodes;
};

}  // namespace seamfs::simulation
