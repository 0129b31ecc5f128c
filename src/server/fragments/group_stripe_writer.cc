#include "server/fragments/group_stripe_writer.h"

#include "shared/common/callbacks.h"

namespace seamfs::fragments {

GroupStripeWriter::GroupStripeWriter(const FragmentContext& context,
                                     const stripe::StripeWriter& cleaner_writer,
                                     stripe::SpacePolicy space_policy)
    : context_(context), writer_(context.runtime, client_, context.map, space_policy) {
  writer_.share_stripe_ids(cleaner_writer);
}

void GroupStripeWriter::handle_map_change() {
  session_ = 0;
  for (const auto& [id, set] : context_.map.stripe_sets) {
    session_ = context_.get_cleaner_session(id, set.epoch());
    if (session_ != 0) break;
  }
  client_.handle_map_change();
}

void GroupStripeWriter::write_stripe(GroupId group, InodeId inode, ExtentList extents,
                                     Callback<stripe::WrittenStripe> callback) {
  if (session_ == 0) {
    return make_deferred(context_.runtime, std::move(callback))(
        make_error(EAGAIN, "target {} is no member of a stripe set", context_.target));
  }
  // A manifest's layout has to locate only the extents of its stripe.
  const FileLayout layout{.inode = inode, .group_count = 1, .first_group = group};
  writer_.write_stripe(session_, layout, std::move(extents), std::move(callback));
}

}  // namespace seamfs::fragments
