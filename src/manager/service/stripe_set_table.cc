#include "manager/service/stripe_set_table.h"

#include "manager/service/keys.h"

namespace seamfs {

void StripeSetTable::update_sets(const SpaceTable& space) {
  if (state_.map.groups.empty()) return;
  const Revision revision = state_.get_next_revision();
  for (wire::StripeSet& set :
       plan_stripe_sets(state_.map, state_.context.options.stripes, revision, space)) {
    if (set.epoch() == revision) {
      state_.head.set_last_session(state_.head.last_session() + 1);
      set.set_cleaner_session(state_.head.last_session());
    }
    save_set(set);
  }
}

void StripeSetTable::save_set(const wire::StripeSet& set) {
  state_.put_record(keys::make_key(keys::kStripeSet, set.id()), set);
  wire::MapUpdate change;
  *change.add_stripe_sets() = set;
  state_.change_map(std::move(change));
}

}  // namespace seamfs
