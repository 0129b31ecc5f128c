// A token proves that the manager has given a restricted certificate access to a file (M16). It is
// never 0, and is of no use to another certificate.
#pragma once

#include "shared/common/result.h"
#include "shared/common/types.h"
#include "shared/protocol/data.pb.h"

namespace seamfs {

constexpr bool is_write_token(uint64_t token) { return (token & 1) != 0; }
// False for 0, which an unrestricted certificate has.
constexpr bool is_read_only_token(uint64_t token) { return token != 0 && !is_write_token(token); }

uint64_t sign_access(const wire::Authorization& authorization, InodeId inode, bool is_writable);

inline bool is_valid_token(const wire::Authorization& authorization, InodeId inode,
                           uint64_t token) {
  return token == sign_access(authorization, inode, is_write_token(token));
}

// Ignores the token 0, and a repetition of the last entry.
inline void add_access_token(InodeId inode, uint64_t token, wire::LeaseReport& report) {
  if (token == 0) return;
  auto& entries = *report.mutable_access_tokens();
  if (!entries.empty() && entries.rbegin()->inode() == inode &&
      entries.rbegin()->token() == token) {
    return;
  }
  wire::LeaseReport::AccessToken& entry = *entries.Add();
  entry.set_inode(inode);
  entry.set_token(token);
}

// Has the code EACCES.
Error make_access_error(const wire::Authorization& authorization, InodeId inode,
                        wire::Access required_access);

}  // namespace seamfs
