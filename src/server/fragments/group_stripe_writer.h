#pragma once

#include "server/fragments/fragment_context.h"
#include "shared/stripe/stripe_writer.h"

namespace seamfs::fragments {

// Writes stripes for a primary: each has any writers' extents of one file in one group (S1). It has
// its own connections, so that its puts do not wait behind those of repairs.
class GroupStripeWriter {
 public:
  // `cleaner_writer` uses the same sessions.
  GroupStripeWriter(const FragmentContext& context, const stripe::StripeWriter& cleaner_writer,
                    stripe::SpacePolicy space_policy);

  void handle_map_change();
  // False if write_stripe() is known to fail.
  [[nodiscard]] bool is_available() const { return session_ != 0 && writer_.is_available(); }
  // As StripeWriter::write_stripe().
  void write_stripe(GroupId group, InodeId inode, ExtentList extents,
                    Callback<stripe::WrittenStripe> callback);
  // False once the stripe's session is no longer in use. A primary may then have forgotten that it
  // has closed the stripe (S5).
  [[nodiscard]] bool has_current_session(StripeId stripe) const { return stripe >> 32 == session_; }

 private:
  const FragmentContext& context_;
  stripe::FragmentClient client_{context_.runtime, context_.network, context_.map};
  stripe::StripeWriter writer_;
  SessionId session_ = 0;
};

}  // namespace seamfs::fragments
