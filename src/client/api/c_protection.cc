// The C API: protections, reservations, quotas, the trash and the audit log.
#include "client/api/allocation.h"
#include "client/api/c_objects.h"
#include "client/api/path_resolver.h"
#include "client/api/protection.h"
#include "client/api/quotas.h"
#include "client/api/restoration.h"

using namespace seamfs;

namespace {

int get_protection_flags(const wire::Inode& inode) {
  return (inode.is_protected() ? SEAMFS_PROTECTED : 0) | (inode.is_sealed() ? SEAMFS_SEALED : 0) |
         (inode.is_write_once() ? SEAMFS_WRITE_ONCE : 0);
}

void convert_event(const wire::AuditEvent& event, seamfs_event& output) {
  const wire::Actor& actor = event.actor();
  output = {.id = event.id(),
            .time_ns = event.time_ns(),
            .inode = event.inode(),
            .size = event.has_size() ? static_cast<int64_t>(event.size()) : -1,
            .uid = actor.has_uid() ? int64_t{actor.uid()} : -1,
            .session = actor.session(),
            .process_id = actor.process_id(),
            .is_admin = actor.is_admin()};
  event.action().copy(output.action, sizeof(output.action) - 1);
  actor.node_name().copy(output.node_name, sizeof(output.node_name) - 1);
  event.path().copy(output.path, sizeof(output.path) - 1);
  event.detail().copy(output.detail, sizeof(output.detail) - 1);
}

ssize_t copy_events(seamfs_client* client, EventSource source, uint64_t previous_id,
                    seamfs_event* output, size_t max_count) {
  return run_c_call({client, output}, [&]() -> Result<size_t> {
    if (max_count == 0) return make_error(EINVAL, "count must not be 0");
    const auto events = list_events(*client->client, source, previous_id);
    SEAMFS_RETURN_IF_ERROR(events);
    const size_t count = std::min(max_count, events->size());
    for (size_t index = 0; index < count; ++index) convert_event((*events)[index], output[index]);
    return count;
  });
}

}  // namespace

int seamfs_protect(seamfs_client* client, const char* path) {
  return run_c_call({client, path}, [&] { return set_protected(*client->client, path, true); });
}

int seamfs_protect_write_once(seamfs_client* client, const char* path) {
  return run_c_call({client, path}, [&] { return set_write_once(*client->client, path); });
}

int seamfs_unprotect(seamfs_client* client, const char* path) {
  return run_c_call({client, path}, [&] { return set_protected(*client->client, path, false); });
}

int seamfs_seal(seamfs_client* client, const char* path, uint64_t offset, uint64_t length) {
  return run_c_call({client, path}, [&]() -> Status {
    if (offset > kMaxFileBytes || length > kMaxFileBytes - offset) {
      return make_error(EFBIG, "offset={} length={} exceed the file size limit", offset, length);
    }
    return seal_if_complete(*client->client, path, {offset, offset + length});
  });
}

int seamfs_unseal(seamfs_client* client, const char* path) {
  return run_c_call({client, path}, [&] { return set_sealed(*client->client, path, false); });
}

int seamfs_get_protection(seamfs_client* client, const char* path) {
  return run_c_call({client, path}, [&]() -> Result<int> {
    const auto file = resolve_existing_path(*client->client, path, FinalSymlink::kFollow);
    SEAMFS_RETURN_IF_ERROR(file);
    return get_protection_flags(*file->inode);
  });
}

int seamfs_get_file_protection(seamfs_file* file) {
  return run_c_call({file}, [&]() -> Result<int> {
    BlockingClient& client = *file->owner->client;
    // Fails for a handle of an ended session, and sends no request.
    SEAMFS_RETURN_IF_ERROR(
        client.call(&Client::read_when_saved, file->handle, ByteRange{}, Duration{}));
    InodeId inode_id = 0;
    client.run_exclusive([&](Client& owner) { inode_id = owner.get_handle_inode(file->handle); });
    const auto inode = client.call(&Client::get_inode, inode_id);
    SEAMFS_RETURN_IF_ERROR(inode);
    if (!inode->is_sealed()) return get_protection_flags(*inode);
    // The size query waits for the writes that a seal saves, and needs every server of the file.
    const auto attributes = client.call(&Client::get_file_attributes, file->handle);
    SEAMFS_RETURN_IF_ERROR(attributes);
    return get_protection_flags(attributes->inode);
  });
}

int seamfs_reserve(seamfs_client* client, const char* path, uint64_t size) {
  return run_c_call({client, path}, [&] { return reserve_space(*client->client, path, size); });
}

int seamfs_unreserve(seamfs_client* client, const char* path) {
  return run_c_call({client, path}, [&] { return unreserve_space(*client->client, path); });
}

int64_t seamfs_get_reservation(seamfs_client* client, const char* path) {
  return run_c_call({client, path}, [&] { return get_reservation(*client->client, path); });
}

int seamfs_set_quota(seamfs_client* client, const char* path, uint64_t max_bytes,
                     uint64_t max_name_count) {
  return run_c_call({client, path},
                    [&] { return set_quota(*client->client, path, max_bytes, max_name_count); });
}

int seamfs_remove_quota(seamfs_client* client, const char* path) {
  return run_c_call({client, path}, [&] { return remove_quota(*client->client, path); });
}

int seamfs_get_quota(seamfs_client* client, const char* path, seamfs_quota* quota) {
  return run_c_call({client, path, quota}, [&]() -> Status {
    const auto found = get_quota(*client->client, path);
    SEAMFS_RETURN_IF_ERROR(found);
    *quota = {.max_bytes = found->has_max_bytes() ? found->max_bytes() : kUnlimited,
              .max_name_count = found->has_max_name_count() ? found->max_name_count() : kUnlimited,
              .used_bytes = found->used_bytes(),
              .name_count = found->name_count()};
    return {};
  });
}

ssize_t seamfs_list_trash(seamfs_client* client, uint64_t previous_id, seamfs_event* events,
                          size_t count) {
  return copy_events(client, EventSource::kTrash, previous_id, events, count);
}

ssize_t seamfs_read_audit_log(seamfs_client* client, uint64_t previous_id, seamfs_event* events,
                              size_t count) {
  return copy_events(client, EventSource::kAuditLog, previous_id, events, count);
}

int seamfs_restore(seamfs_client* client, uint64_t id, const char* path) {
  return run_c_call({client, path}, [&] { return restore_file(*client->client, id, path); });
}

int seamfs_purge(seamfs_client* client, uint64_t id) {
  return run_c_call({client}, [&] { return purge_file(*client->client, id); });
}
