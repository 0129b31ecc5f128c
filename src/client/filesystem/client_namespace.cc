// The Client's calls to the manager.
#include <sys/stat.h>

#include "client/filesystem/attribute_reader.h"
#include "client/filesystem/client.h"
#include "client/filesystem/directory_prefetcher.h"
#include "client/filesystem/disconnector.h"
#include "client/filesystem/inode_cache.h"
#include "client/filesystem/inode_reader.h"
#include "client/filesystem/namespace_client.h"
#include "client/filesystem/prefetched_files.h"
#include "client/filesystem/session_manager.h"
#include "client/filesystem/set_id_remover.h"
#include "shared/common/callbacks.h"
#include "shared/common/survey_layout.h"

namespace seamfs {
namespace {

using Request = wire::NamespaceRequest;
using Reply = wire::NamespaceReply;

constexpr uint32_t kDirectoryPageEntries = 1000;

Request make_request(InodeId inode, std::string name = {}) {
  Request request;
  request.set_inode(inode);
  request.set_name(std::move(name));
  return request;
}

Request make_create_call(InodeId parent, std::string name, Request::Create create) {
  Request request = make_request(parent, std::move(name));
  *request.mutable_create() = std::move(create);
  request.set_lease_level(wire::InodeLease::ATTRIBUTES);
  request.set_directory_lease_level(wire::InodeLease::NAME);
  return request;
}

Callback<Reply> extract_create_result(Callback<CreateResult> callback) {
  return on_success<Reply>(std::move(callback), [](Reply reply, Callback<CreateResult> done) {
    done(CreateResult{std::move(*reply.mutable_inode()), reply.is_created()});
  });
}

}  // namespace

Status FileAttributes::check_size() const {
  if (!is_size_hidden) return {};
  return make_hidden_size_error(inode.id(), size);
}

void Client::execute_call(Request request, Callback<Reply> callback) {
  namespace_->execute_call(std::move(request), std::move(callback));
}

CallingProcess Client::exchange_calling_process(CallingProcess process) {
  return std::exchange(namespace_->get_calling_process(), std::move(process));
}

void Client::lookup(InodeId parent, std::string name, Callback<wire::Inode> callback) {
  look_up_entry(parent, std::move(name), /*declares_file=*/false, std::move(callback));
}

void Client::look_up_for_open(InodeId parent, std::string name, Callback<wire::Inode> callback) {
  look_up_entry(parent, std::move(name), /*declares_file=*/true, std::move(callback));
}

void Client::look_up_entry(InodeId parent, std::string name, bool declares_file,
                           Callback<wire::Inode> callback) {
  prefetcher_->observe_lookup(parent, name);
  const InodeCache::Name key{parent, std::move(name)};
  prefetched_files_->wait_for_lookup(
      key, [this, key, declares_file, callback = std::move(callback)]() mutable {
        inode_reader_->look_up(key, declares_file, std::move(callback));
      });
}

void Client::get_inode(InodeId inode, Callback<wire::Inode> callback) {
  inode_reader_->read_inode(inode, wire::InodeLease::NAME, std::move(callback));
}

void Client::set_mount_root(InodeId inode) { inodes_.set_mount_root(inode); }

void Client::refresh_inode(InodeId inode, Callback<wire::Inode> callback) {
  inode_reader_->fetch_inode(inode, wire::InodeLease::NAME, std::move(callback));
}

void Client::get_inode_name(InodeId inode, Callback<InodeName> callback) {
  auto find_name = [this, inode](const wire::Inode& /*attributes*/, Callback<InodeName> done) {
    const bool is_leased = inodes_.find_leased(inode, wire::InodeLease::NAME) != nullptr;
    const InodeCache::Name* name = inodes_.find_last_name(inode);
    if (name == nullptr) return done(make_error(ENOENT, "inode={} has no known name", inode));
    done(InodeName{name->first, name->second, is_leased});
  };
  get_inode(inode, on_success<wire::Inode>(std::move(callback), find_name));
}

bool Client::hold_name(InodeId parent, std::string name, InodeId inode) {
  return inodes_.hold_name({parent, std::move(name)}, inode);
}

void Client::release_name(InodeId inode) { inodes_.release_name(inode); }

void Client::set_directory_handler(std::function<void(InodeId)> handler) {
  inodes_.set_directory_handler(std::move(handler));
}

void Client::set_permission_handler(std::function<void(InodeId)> handler) {
  inodes_.set_permission_handler(std::move(handler));
}

bool Client::has_permission_lease(InodeId inode) {
  return inodes_.find_leased(inode, wire::InodeLease::NAME) != nullptr;
}

void Client::set_attribute_handler(std::function<void(InodeId)> handler) {
  inodes_.set_attribute_handler(std::move(handler));
}

TimePoint Client::get_attribute_lease_end(InodeId inode) {
  const bool is_leased = inodes_.find_leased(inode, wire::InodeLease::ATTRIBUTES) != nullptr;
  return is_leased ? inodes_.get_validity_end() : TimePoint::min();
}

void Client::remove_set_id_bits(InodeId inode, Callback<void> callback) {
  set_id_remover_->remove_bits(inode, std::move(callback));
}

bool Client::may_have_set_id_files() const { return inodes_.has_set_id_candidates(); }

void Client::get_attributes(InodeId inode, Callback<FileAttributes> callback) {
  prefetched_files_->find_attributes(
      inode, [this, inode, callback = std::move(callback)](const FileAttributes* leased) mutable {
        if (leased == nullptr)
          return attribute_reader_->query_attributes(inode, std::move(callback));
        make_deferred(runtime_, std::move(callback))(*leased);
      });
}

void Client::create(InodeId parent, std::string name, Request::Create request,
                    Callback<CreateResult> callback) {
  Request envelope = make_create_call(parent, std::move(name), std::move(request));
  namespace_->execute_call(std::move(envelope), extract_create_result(std::move(callback)));
}

void Client::create_for_open(InodeId parent, std::string name, Request::Create request,
                             Callback<CreateResult> callback) {
  Request envelope = make_create_call(parent, std::move(name), std::move(request));
  envelope.set_declares_file(true);
  namespace_->execute_call(std::move(envelope), extract_create_result(std::move(callback)));
}

void Client::link(InodeId inode, InodeId parent, std::string name, Callback<wire::Inode> callback) {
  Request request = make_request(parent, std::move(name));
  request.set_linked_inode(inode);
  request.set_lease_level(wire::InodeLease::ATTRIBUTES);
  namespace_->execute_call(std::move(request),
                           on_success<Reply>(std::move(callback), [](Reply reply, auto done) {
                             done(std::move(*reply.mutable_inode()));
                           }));
}

void Client::remove(InodeId parent, std::string name, bool is_directory, Callback<void> callback) {
  Request request = make_request(parent, std::move(name));
  request.mutable_remove()->set_is_directory(is_directory);
  namespace_->execute_change(std::move(request), std::move(callback));
}

void Client::rename(InodeId parent, std::string name, Request::Rename request,
                    Callback<void> callback) {
  Request envelope = make_request(parent, std::move(name));
  *envelope.mutable_rename() = std::move(request);
  namespace_->execute_change(std::move(envelope), std::move(callback));
}

void Client::read_directory(InodeId inode, std::string previous_name,
                            Callback<DirectoryPage> callback) {
  Request request = make_request(inode, std::move(previous_name));
  request.mutable_read_directory()->set_max_count(kDirectoryPageEntries);
  auto return_page = [this, inode](const Reply& reply, Callback<DirectoryPage> done) {
    DirectoryPage page{{reply.entries().begin(), reply.entries().end()}, reply.has_more_entries()};
    prefetcher_->observe_page(inode, page);
    done(std::move(page));
  };
  namespace_->execute_call(std::move(request), on_success<Reply>(std::move(callback), return_page));
}

void Client::set_attributes(InodeId inode, Request::SetAttributes changes,
                            Callback<void> callback) {
  Request request = make_request(inode);
  *request.mutable_set_attributes() = std::move(changes);
  request.set_lease_level(wire::InodeLease::ATTRIBUTES);
  if (!request.set_attributes().has_modification_time_ns()) {
    return namespace_->execute_change(std::move(request), std::move(callback));
  }
  get_write_time(
      inode, on_success<int64_t>(std::move(callback), [this, request = std::move(request)](
                                                          int64_t write_time, auto done) mutable {
        request.mutable_set_attributes()->set_data_time_baseline_ns(write_time);
        namespace_->execute_change(std::move(request), std::move(done));
      }));
}

void Client::set_extended_attribute(InodeId inode, Request::SetExtendedAttribute change,
                                    Callback<void> callback) {
  Request request = make_request(inode);
  *request.mutable_set_extended_attribute() = std::move(change);
  request.set_lease_level(wire::InodeLease::ATTRIBUTES);
  request.set_directory_lease_level(wire::InodeLease::NAME);
  // A survey that has inherited write-once gets its writable header, unless it has saved bytes.
  auto update_header = [this, name = request.set_extended_attribute().name()](const Reply& reply,
                                                                              Callback<void> done) {
    if (name != kSurveyAttributeName || !reply.inode().is_write_once()) return done({});
    Request protection = make_request(reply.inode().id());
    protection.mutable_set_protection()->set_is_protected(true);
    protection.mutable_set_protection()->set_is_write_once(true);
    namespace_->execute_change(std::move(protection),
                               [done = std::move(done)](const Status& status) mutable {
                                 done(status || status.error().code == EPERM ? Status() : status);
                               });
  };
  namespace_->execute_call(std::move(request),
                           on_success<Reply>(std::move(callback), update_header));
}

void Client::get_write_time(InodeId inode, Callback<int64_t> callback) {
  auto query = [this](const wire::Inode& file, Callback<int64_t> done) {
    if (!S_ISREG(file.mode())) return done(0);
    const FileLayout layout = get_file_layout(file);
    auto check_writers = [this, layout](const FileSize& size, Callback<int64_t> checked) {
      if (!size.has_other_writers) return checked(size.modification_time_ns);
      save_and_get_write_time(layout, std::move(checked));
    };
    sessions_->flush_all_files(
        [this, layout, check_writers, done = std::move(done)](const Status& status) mutable {
          if (!status) return save_and_get_write_time(layout, std::move(done));
          attribute_reader_->get_size(layout, on_success<FileSize>(std::move(done), check_writers));
        });
  };
  get_inode(inode, on_success<wire::Inode>(std::move(callback), std::move(query)));
}

void Client::save_and_get_write_time(const FileLayout& layout, Callback<int64_t> callback) {
  auto query_size = [this, layout](Callback<int64_t> saved) {
    attribute_reader_->get_size(
        layout, on_success<FileSize>(std::move(saved), [](FileSize size, auto timed) {
          timed(size.modification_time_ns);
        }));
  };
  save_writes(layout.inode, kWholeFile,
              on_success<void>(std::move(callback), std::move(query_size)));
}

void Client::truncate(InodeId inode, uint64_t size, Callback<void> callback) {
  Request request = make_request(inode);
  request.mutable_truncate()->set_size(size);
  send_truncate(std::move(request), std::move(callback));
}

// The manager knows no sizes, so on a protected file it accepts only a truncate that cannot shrink.
void Client::send_truncate(Request request, Callback<void> callback, SessionId required_session) {
  Request growth = request;
  growth.mutable_truncate()->set_is_grow_only(true);
  const bool removes_bytes = !request.truncate().is_grow_only();
  if (removes_bytes) growth.mutable_truncate()->set_confirms_size(true);
  if (removes_bytes) disconnector_->begin_truncation();
  auto handle_result = [this, growth, required_session, removes_bytes,
                        follows_report = sessions_->get_losses().is_reported(request.inode()),
                        callback = std::move(callback)](Status status) mutable {
    if (removes_bytes) disconnector_->finish_truncation();
    if (status && removes_bytes) {
      sessions_->get_losses().record_truncation(growth.inode(), growth.truncate().size(),
                                                follows_report);
    }
    if (status || status.error().code != EPERM) return callback(std::move(status));
    auto grow = [this, growth, required_session, status](const FileAttributes& file,
                                                         Callback<void> done) {
      if (file.size > growth.truncate().size()) return done(status);
      namespace_->execute_change(growth, std::move(done), required_session);
    };
    auto query_size = [this, inode = growth.inode(), grow = std::move(grow)](Callback<void> done) {
      get_attributes(inode, on_success<FileAttributes>(std::move(done), grow));
    };
    // With many writers, the size omits their unsaved writes.
    save_writes(growth.inode(), {growth.truncate().size(), kMaxFileBytes},
                on_success<void>(std::move(callback), std::move(query_size)));
  };
  namespace_->execute_change(std::move(request), std::move(handle_result), required_session);
}

void Client::get_capacity(InodeId inode, Callback<Capacity> callback) {
  Request request = make_request(inode);
  request.mutable_get_capacity();
  namespace_->execute_call(
      std::move(request), on_success<Reply>(std::move(callback), [](const Reply& reply, auto done) {
        done(Capacity{reply.total_bytes(), reply.free_bytes(), reply.total_name_count(),
                      reply.free_name_count()});
      }));
}

void Client::list_sessions(std::vector<SessionId> sessions, Callback<wire::SessionList> callback) {
  if (sessions.size() > kMaxListedSessions) {
    return make_deferred(runtime_, std::move(callback))(
        make_error(E2BIG, "session_count={} exceeds {}", sessions.size(), kMaxListedSessions));
  }
  wire::ManagerRequest request;
  request.mutable_list_sessions()->mutable_sessions()->Add(sessions.begin(), sessions.end());
  sessions_->call(std::move(request), {.is_repeatable = true},
                  on_success<wire::ManagerResponse>(
                      std::move(callback), [](wire::ManagerResponse response, auto done) {
                        done(std::move(*response.mutable_session_list()));
                      }));
}

}  // namespace seamfs
