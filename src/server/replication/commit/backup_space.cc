#include "server/replication/commit/backup_space.h"

#include <algorithm>

#include "shared/common/arithmetic.h"
#include "shared/protocol/conversions.h"

namespace seamfs::replication {

BackupSpace::~BackupSpace() {
  for (const auto& [account, byte_count] : held_bytes_) {
    context_.ledger.release_hold(account, byte_count);
  }
}

Status BackupSpace::handle_request(const wire::SpaceRequest& request) {
  if (!wire::SpaceRequest::Kind_IsValid(request.kind()) || request.byte_count() > kMaxFileBytes) {
    return make_error(EINVAL, "invalid space request: kind={} byte_count={}",
                      static_cast<int>(request.kind()), request.byte_count());
  }
  if (request.kind() == wire::SpaceRequest::RETURN) {
    release_credit(request.account(), request.byte_count());
    return {};
  }
  wire::SpaceReply& reply = *context_.channels.add_message(route_).mutable_space_reply();
  if (request.kind() == wire::SpaceRequest::CREDIT) {
    add_credit(request, reply);
    return {};
  }
  reply.set_is_refused(!context_.ledger.update_grant(
      {route_.group, request.inode()},
      {request.session(), request.account(), decode_range(request.range()), request.byte_count()},
      context_.runtime.get_time()));
  return {};
}

void BackupSpace::add_credit(const wire::SpaceRequest& request, wire::SpaceReply& reply) {
  SpaceLedger& ledger = context_.ledger;
  const SpaceAccount account = request.account();
  uint64_t& held_bytes = held_bytes_[account];
  const auto raise_hold = [&](uint64_t byte_count) {
    ledger.add_hold(account, subtract_saturating(byte_count, held_bytes));
    held_bytes = std::max(held_bytes, byte_count);
  };
  const uint64_t needed_bytes = request.byte_count();
  if (needed_bytes <= held_bytes ||
      ledger.is_granted({route_.group, request.inode()}, decode_range(request.range()),
                        needed_bytes) ||
      ledger.can_admit(account, SpaceLedger::WriteKind::kInline, needed_bytes - held_bytes)) {
    raise_hold(needed_bytes);
    raise_hold(needed_bytes + ledger.compute_credit_bytes(account));
  } else {
    reply.set_is_refused(true);
  }
  reply.set_held_bytes(held_bytes);
  if (held_bytes == 0) held_bytes_.erase(account);
}

void BackupSpace::release_credit(SpaceAccount account, uint64_t byte_count) {
  const auto entry = held_bytes_.find(account);
  if (entry == held_bytes_.end()) return;
  byte_count = std::min(byte_count, entry->second);
  context_.ledger.release_hold(account, byte_count);
  entry->second -= byte_count;
  if (entry->second == 0) held_bytes_.erase(entry);
}

void BackupSpace::debit_write(const Mutation& mutation) {
  context_.ledger.debit_grant({mutation.group, mutation.inode}, mutation.extents);
  const uint64_t byte_count = compute_physical_bytes(mutation.extents);
  if (byte_count == 0) return;
  release_credit(mutation.space_account, byte_count);
  context_.ledger.debit_account(mutation.space_account, byte_count);
}

}  // namespace seamfs::replication
