#include "server/space/space_ledger.h"

#include <algorithm>
#include <ranges>

#include "shared/common/arithmetic.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

using Limit = TargetSpace::Limit;

// Bounds an extent's share of its log record and index row.
constexpr uint64_t kExtentOverheadBytes = 128;
// A flush may be resent, and may include other bytes of the append's first and last chunk.
constexpr uint64_t kGrantAllowanceBytes = 4 * kChunkBytes;
constexpr uint64_t kMaxCreditBytes = 256 * kMiB;
// A credit is at most this fraction of the margin, and of a reserved file's balance.
constexpr uint64_t kCreditDivisor = 32;

uint64_t add_extent_overhead(uint64_t file_bytes) {
  return file_bytes + (file_bytes / kMaxExtentBytes + 2) * kExtentOverheadBytes;
}

uint64_t get_margin_bytes(const TargetSpace& space) { return space.get_limit_bytes(Limit::kMoves); }

}  // namespace

uint64_t compute_physical_bytes(const ExtentList& extents) {
  uint64_t byte_count = 0;
  for (const Extent& extent : extents) {
    if (!extent.is_reference()) byte_count += extent.data.size() + kExtentOverheadBytes;
  }
  return byte_count;
}

void SpaceLedger::set_balances(uint64_t reserved_bytes,
                               const std::map<SpaceAccount, uint64_t>& weights) {
  if (reserved_bytes == reserved_bytes_ && weights == weights_) return;
  for (const SpaceAccount id : std::views::keys(weights_)) {
    set_account(id, {0, get_account(id).held_bytes});
  }
  reserved_bytes_ = reserved_bytes;
  weights_ = weights;
  std::erase_if(overdrawn_bytes_,
                [&](const auto& entry) { return !weights.contains(entry.first); });
  total_weight_ = 0;
  for (const uint64_t weight : std::views::values(weights)) total_weight_ += weight;
  for (const auto& [id, weight] : weights) {
    if (weight == 0) continue;
    const double share = static_cast<double>(weight) / static_cast<double>(total_weight_);
    set_account(id, {static_cast<uint64_t>(share * static_cast<double>(reserved_bytes)),
                     get_account(id).held_bytes});
  }
}

SpaceLedger::Account SpaceLedger::get_account(SpaceAccount id) const {
  const auto entry = accounts_.find(id);
  return entry != accounts_.end() ? entry->second : Account{};
}

void SpaceLedger::set_account(SpaceAccount id, Account account) {
  const Account old_account = get_account(id);
  promised_bytes_ += account.get_promised_bytes() - old_account.get_promised_bytes();
  held_bytes_ += account.held_bytes - old_account.held_bytes;
  if (account.get_promised_bytes() == 0) {
    accounts_.erase(id);
  } else {
    accounts_[id] = account;
  }
}

// The two margins below the reserved space absorb the log's overhead and the uneven use of disks.
// The further a file has exceeded its balance, the more of them it leaves to the others.
uint64_t SpaceLedger::compute_floor_bytes(const TargetSpace& space, SpaceAccount id, WriteKind kind,
                                          uint64_t byte_count) const {
  const bool is_fragment = kind == WriteKind::kFragment;
  const auto weight = weights_.find(id);
  if (weight == weights_.end() || !SEAMFS_RULE("M10")) {
    if (reserved_bytes_ > 0 && SEAMFS_RULE("M10")) return space.get_limit_bytes(Limit::kWeight);
    // The margins that fragments leave are for inline bytes, so they include the credits.
    return is_fragment ? subtract_saturating(space.get_limit_bytes(Limit::kFragments),
                                             held_bytes_ - granted_bytes_)
                       : 0;
  }
  const Account account = get_account(id);
  if (account.held_bytes + byte_count > account.balance_bytes && weight->second < total_weight_) {
    const auto overdrawn = overdrawn_bytes_.find(id);
    return std::min(get_margin_bytes(space),
                    space.get_limit_bytes(Limit::kRewrites) +
                        (overdrawn != overdrawn_bytes_.end() ? overdrawn->second : 0));
  }
  return is_fragment ? space.get_limit_bytes(Limit::kRewrites) : 0;
}

bool SpaceLedger::can_admit(SpaceAccount id, WriteKind kind, uint64_t byte_count) const {
  const TargetSpace space = get_space_();
  const Account account = get_account(id);
  const bool may_take_balances =
      !SEAMFS_RULE("M10") || (weights_.contains(id) && !SEAMFS_RULE("M10.accounts"));
  uint64_t excluded_bytes =
      may_take_balances ? held_bytes_
                        : promised_bytes_ - account.get_promised_bytes() + account.held_bytes;
  // A debit may be for bytes that are overwritten, truncated or abandoned, and that the reservation
  // therefore still covers. Only the manager's measurement releases space to unreserved files.
  if (!weights_.contains(id) && SEAMFS_RULE("M10") && SEAMFS_RULE("M10.overwrites")) {
    excluded_bytes =
        std::max(excluded_bytes, reserved_bytes_ + get_account(kUnreservedAccount).held_bytes);
  }
  return excluded_bytes + compute_floor_bytes(space, id, kind, byte_count) + byte_count <=
         space.available_bytes;
}

void SpaceLedger::debit_account(SpaceAccount id, uint64_t byte_count) {
  const Account account = get_account(id);
  if (!weights_.contains(id)) return;
  if (byte_count > account.balance_bytes)
    overdrawn_bytes_[id] += byte_count - account.balance_bytes;
  set_account(id, {subtract_saturating(account.balance_bytes, byte_count), account.held_bytes});
}

void SpaceLedger::add_hold(SpaceAccount id, uint64_t byte_count) {
  const Account account = get_account(id);
  set_account(id, {account.balance_bytes, account.held_bytes + byte_count});
}

void SpaceLedger::release_hold(SpaceAccount id, uint64_t byte_count) {
  const Account account = get_account(id);
  SEAMFS_CHECK(byte_count <= account.held_bytes, "account={} byte_count={} held_bytes={}", id,
               byte_count, account.held_bytes);
  set_account(id, {account.balance_bytes, account.held_bytes - byte_count});
}

// Idle credits are lost to other primaries, so the unreserved ones stay below half a margin.
uint64_t SpaceLedger::compute_credit_bytes(SpaceAccount id) const {
  const uint64_t margin_bytes = get_margin_bytes(get_space_());
  const Account account = get_account(id);
  const uint64_t limit_bytes =
      id == kUnreservedAccount
          ? subtract_saturating(margin_bytes / 2 + granted_bytes_, account.held_bytes) / 4
          : subtract_saturating(account.balance_bytes, account.held_bytes) / kCreditDivisor;
  const uint64_t byte_count =
      std::min({kMaxCreditBytes, margin_bytes / kCreditDivisor, limit_bytes});
  const uint64_t spare_bytes = id == kUnreservedAccount ? margin_bytes / 2 : 0;
  return can_admit(id, WriteKind::kInline, byte_count + spare_bytes) ? byte_count : 0;
}

bool SpaceLedger::is_space_short() const {
  return !can_admit(kUnreservedAccount, WriteKind::kInline, get_margin_bytes(get_space_()) / 2);
}

bool SpaceLedger::is_full() const {
  return get_space_().available_bytes < std::max<uint64_t>(held_bytes_, 1);
}

bool SpaceLedger::update_grant(GrantKey key, const GrantRequest& request, TimePoint now) {
  if (const auto entry = grants_.find(key); entry != grants_.end()) {
    const bool is_owner = entry->second.request.session == request.session;
    if (request.file_bytes > 0 && is_owner && entry->second.request.range == request.range) {
      entry->second.expiry = now + kGrantTimeout;
      return true;
    }
    // The append lock admits one append at a time, but a release may arrive after the next grant.
    if (request.file_bytes > 0 || is_owner) erase_grant(entry);
  }
  if (request.file_bytes == 0) return true;
  const uint64_t byte_count = add_extent_overhead(request.file_bytes);
  if (!can_admit(request.account, WriteKind::kInline, byte_count)) return false;
  add_hold(request.account, byte_count);
  granted_bytes_ += byte_count;
  grants_[key] = {request, byte_count, byte_count + kGrantAllowanceBytes, now + kGrantTimeout};
  return true;
}

bool SpaceLedger::is_granted(GrantKey key, ByteRange range, uint64_t byte_count) const {
  const auto entry = grants_.find(key);
  if (entry == grants_.end() || !entry->second.request.range.overlaps(range)) return false;
  const TargetSpace space = get_space_();
  return byte_count <= entry->second.admissible_bytes &&
         byte_count <= space.available_bytes + space.preallocated_bytes;
}

void SpaceLedger::debit_grant(GrantKey key, const ExtentList& extents) {
  const auto entry = grants_.find(key);
  if (entry == grants_.end()) return;
  Grant& grant = entry->second;
  uint64_t file_bytes = 0;
  for (const Extent& extent : extents) {
    if (extent.get_range().overlaps(grant.request.range)) file_bytes += extent.get_length();
  }
  const uint64_t released_bytes = std::min(grant.held_bytes, file_bytes);
  release_hold(grant.request.account, released_bytes);
  grant.held_bytes -= released_bytes;
  granted_bytes_ -= released_bytes;
  grant.admissible_bytes = subtract_saturating(grant.admissible_bytes, file_bytes);
}

void SpaceLedger::expire_grants(TimePoint now) {
  for (auto entry = grants_.begin(); entry != grants_.end();) {
    entry = entry->second.expiry <= now ? erase_grant(entry) : std::next(entry);
  }
}

SpaceLedger::GrantMap::iterator SpaceLedger::erase_grant(GrantMap::iterator entry) {
  release_hold(entry->second.request.account, entry->second.held_bytes);
  granted_bytes_ -= entry->second.held_bytes;
  return grants_.erase(entry);
}

}  // namespace seamfs
