#include "client/filesystem/attribute_reader.h"

#include <sys/stat.h>

#include "client/filesystem/handle_table.h"
#include "client/filesystem/inode_reader.h"
#include "client/filesystem/namespace_client.h"
#include "client/filesystem/session_manager.h"
#include "shared/common/callbacks.h"

namespace seamfs {
namespace {

FileAttributes merge_attributes(wire::Inode inode, const FileSize& size) {
  const int64_t write_time = size.modification_time_ns;
  if (write_time > inode.data_time_baseline_ns()) {
    // A truncate may be later than the write. A time that was set into the future is not.
    const bool is_set_ahead = inode.modification_time_ns() > inode.change_time_ns() ||
                              (inode.has_future_modification_time_ns() &&
                               inode.modification_time_ns() == inode.future_modification_time_ns());
    if (is_set_ahead || write_time > inode.modification_time_ns()) {
      inode.set_modification_time_ns(write_time);
    }
    inode.set_change_time_ns(std::max(inode.change_time_ns(), write_time));
  }
  return {std::move(inode),       size.size,      size.stored_bytes,
          size.has_accepted_loss, size.is_hidden, size.is_lower_bound};
}

}  // namespace

void AttributeReader::query_attributes(InodeId inode, Callback<FileAttributes> callback) {
  InodeCache& inodes = sessions_.get_inodes();
  if (handles_.is_open(inode) &&
      inodes.find_leased(inode, wire::InodeLease::ATTRIBUTES) == nullptr) {
    return query_inode_and_size(get_file_layout(*inodes.find_last_known(inode)),
                                std::move(callback));
  }
  auto add_size = [this](wire::Inode file, Callback<FileAttributes> done) {
    if (!S_ISREG(file.mode())) {
      const uint64_t size = file.symlink_target().size();
      return done(FileAttributes{std::move(file), size, size});
    }
    const FileLayout layout = get_file_layout(file);
    get_size(layout, on_success<FileSize>(std::move(done), [file = std::move(file)](
                                                               FileSize size, auto merged) mutable {
               merged(merge_attributes(std::move(file), size));
             }));
  };
  inode_reader_.read_inode(inode, wire::InodeLease::ATTRIBUTES,
                           on_success<wire::Inode>(std::move(callback), std::move(add_size)));
}

void AttributeReader::query_inode_and_size(const FileLayout& layout,
                                           Callback<FileAttributes> callback) {
  struct Query {
    Callback<FileAttributes> callback;
    std::optional<Result<wire::Inode>> inode;
    std::optional<Result<FileSize>> size;

    void finish_if_complete() {
      if (!inode || !size) return;
      if (!*inode) return callback(std::unexpected(inode->error()));
      if (!*size) return callback(std::unexpected(size->error()));
      callback(merge_attributes(**inode, **size));
    }
  };
  const auto query = std::make_shared<Query>(Query{std::move(callback)});
  inode_reader_.read_inode(layout.inode, wire::InodeLease::ATTRIBUTES,
                           [query](Result<wire::Inode> inode) {
                             query->inode.emplace(std::move(inode));
                             query->finish_if_complete();
                           });
  get_size(layout, [query](Result<FileSize> size) {
    query->size.emplace(std::move(size));
    query->finish_if_complete();
  });
}

void AttributeReader::get_size(const FileLayout& layout, Callback<FileSize> callback) {
  if (const Status status = namespace_.check_data_access(); !status)
    return callback(std::unexpected(status.error()));
  auto query = [this, layout](Session* session, Callback<FileSize> done) {
    Callback<FileSize> retry_after_expiry = [this, layout, session_id = session->get_id(),
                                             done = std::move(done)](auto size) mutable {
      if (!size && session_id != sessions_.get_session_id())
        return get_size(layout, std::move(done));
      if (size || size.error().code != EACCES) return done(std::move(size));
      // The token may be from before a change of the authorization (M16).
      auto repeat_query = [this, layout, size](const wire::Inode& file,
                                               Callback<FileSize> queried) {
        if (file.layout().access_token() == layout.access_token) return queried(size);
        get_size(get_file_layout(file), std::move(queried));
      };
      inode_reader_.fetch_inode(layout.inode, wire::InodeLease::NAME,
                                on_success<wire::Inode>(std::move(done), repeat_query));
    };
    session->get_data_client().get_size(layout,
                                        make_deferred(runtime_, std::move(retry_after_expiry)));
  };
  sessions_.wait_for_session(on_success<Session*>(std::move(callback), std::move(query)));
}

}  // namespace seamfs
