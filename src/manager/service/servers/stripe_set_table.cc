#include "manager/service/servers/stripe_set_table.h"

#include "manager/service/storage/keys.h"

namespace seamfs {

void StripeSetTable::update_sets(const SpaceTable& space) {
  if (state_.map.groups.empty()) return;
  const Revision revision = state_.get_next_revision();
  for (wire::StripeSet& set :
       plan_stripe_sets(state_.map, state_.context.options.stripes, revision, space)) {
    save_stripe_set(state_, std::move(set));
  }
  const auto has_new_disk_id = [this](const wire::StripeSet::Member& member) {
    return member.disk_id() == 0 && state_.map.targets.at(member.target()).disk_id() != 0;
  };
  for (const auto& [id, set] : state_.map.stripe_sets) {
    if (std::ranges::any_of(set.members(), has_new_disk_id)) save_stripe_set(state_, set);
  }
}

void assign_cleaner_sessions(metadata::Head& head, wire::StripeSet& set) {
  const auto allocate_session = [&head] {
    head.set_last_session(head.last_session() + 1);
    return head.last_session();
  };
  set.set_cleaner_session(allocate_session());
  for (auto& member : *set.mutable_members()) member.set_cleaner_session(allocate_session());
}

void save_stripe_set(ControlState& state, wire::StripeSet set) {
  if (set.epoch() == state.get_next_revision()) {
    assign_cleaner_sessions(state.head, set);
  }
  for (auto& member : *set.mutable_members()) {
    if (member.disk_id() == 0) member.set_disk_id(state.map.targets.at(member.target()).disk_id());
  }
  if (set.min_parity_count() == 0 || set.parity_count() < set.min_parity_count()) {
    set.set_min_parity_count(set.parity_count());
  }
  state.put_record(keys::make_key(keys::kStripeSet, set.id()), set);
  wire::MapUpdate change;
  *change.add_stripe_sets() = std::move(set);
  state.change_map(std::move(change));
}

}  // namespace seamfs
