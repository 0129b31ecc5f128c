#pragma once

#include <functional>
#include <map>

#include "shared/common/buffer.h"
#include "shared/common/runtime.h"
#include "shared/common/target_space.h"

namespace seamfs {

// The inode of a reserved file. Any other value stands for the space that is not reserved.
using SpaceAccount = InodeId;
inline constexpr SpaceAccount kUnreservedAccount = 0;

// Returns the bytes that the inline `extents` take on a disk, or 0 if all are references.
uint64_t compute_physical_bytes(const ExtentList& extents);

// Decides which writes one disk admits (M10). All amounts are physical bytes. A write may take what
// the store has available, less what is promised to others:
//
//   balance  an account's share of this disk. Its writes debit it.
//   hold     space for writes that another target admits, as a primary does for its backups.
//   grant    a hold for one append, which outlasts the group's primary.
//
// It performs no I/O and has no clock.
class SpaceLedger {
 public:
  enum class WriteKind { kInline, kFragment };
  struct GrantKey {
    GroupId group = 0;
    InodeId inode = 0;
    auto operator<=>(const GrantKey&) const = default;
  };
  struct GrantRequest {
    SessionId session = 0;
    SpaceAccount account = kUnreservedAccount;
    ByteRange range;
    uint64_t file_bytes = 0;  // The group's part of `range`. 0 releases the session's grant.
  };
  static constexpr Duration kGrantTimeout = std::chrono::seconds(10);

  // `get_space` must reflect each write as soon as the store has accepted it.
  explicit SpaceLedger(std::function<TargetSpace()> get_space) : get_space_(std::move(get_space)) {}

  // Divides `reserved_bytes` among the accounts in proportion to their weights. Equal arguments
  // keep the debits since the previous call.
  void set_balances(uint64_t reserved_bytes, const std::map<SpaceAccount, uint64_t>& weights);

  [[nodiscard]] bool can_admit(SpaceAccount id, WriteKind kind, uint64_t byte_count) const;
  // Records an admitted write.
  void debit_account(SpaceAccount id, uint64_t byte_count);

  // Requires can_admit() or is_granted().
  void add_hold(SpaceAccount id, uint64_t byte_count);
  void release_hold(SpaceAccount id, uint64_t byte_count);
  // Returns how much one primary may hold for the account before it has a write for it.
  [[nodiscard]] uint64_t compute_credit_bytes(SpaceAccount id) const;
  // True if such credits of the unreserved account may keep other writes out.
  [[nodiscard]] bool is_space_short() const;
  // True if the disk lacks the space that is held, as after another program has filled it.
  [[nodiscard]] bool is_full() const;

  // Replaces the file's grant, or renews it if its session and range are the same. Returns false if
  // the space is lacking.
  [[nodiscard]] bool update_grant(GrantKey key, const GrantRequest& request, TimePoint now);
  // True if a grant admits an inline write of `byte_count` bytes within the bounds `range`.
  [[nodiscard]] bool is_granted(GrantKey key, ByteRange range, uint64_t byte_count) const;
  // Records a write of `extents`, which may be references.
  void debit_grant(GrantKey key, const ExtentList& extents);
  void expire_grants(TimePoint now);
  [[nodiscard]] uint64_t get_granted_bytes() const { return granted_bytes_; }

 private:
  struct Account {
    uint64_t balance_bytes = 0;
    uint64_t held_bytes = 0;

    // An account's holds are part of its balance, as far as that reaches.
    [[nodiscard]] uint64_t get_promised_bytes() const {
      return std::max(balance_bytes, held_bytes);
    }
  };
  struct Grant {
    GrantRequest request;
    uint64_t held_bytes = 0;
    uint64_t admissible_bytes = 0;  // Exceeds `held_bytes` by an allowance for resent flushes.
    TimePoint expiry;
  };
  using GrantMap = std::map<GrantKey, Grant>;

  [[nodiscard]] Account get_account(SpaceAccount id) const;
  void set_account(SpaceAccount id, Account account);
  [[nodiscard]] uint64_t compute_floor_bytes(const TargetSpace& space, SpaceAccount id,
                                             WriteKind kind, uint64_t byte_count) const;
  GrantMap::iterator erase_grant(GrantMap::iterator entry);

  std::function<TargetSpace()> get_space_;
  uint64_t reserved_bytes_ = 0;
  std::map<SpaceAccount, uint64_t> weights_;
  uint64_t total_weight_ = 0;
  std::map<SpaceAccount, uint64_t> overdrawn_bytes_;  // The debits beyond each balance.
  std::map<SpaceAccount, Account> accounts_;          // Lacks those without a promised byte.
  uint64_t promised_bytes_ = 0;                       // The sums over `accounts_`.
  uint64_t held_bytes_ = 0;
  GrantMap grants_;
  uint64_t granted_bytes_ = 0;
};

}  // namespace seamfs
