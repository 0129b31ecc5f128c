#include "server/replication/repair/group_scrubber.h"

#include <spdlog/spdlog.h>

#include "server/replication/resync/chunk_digests.h"
#include "shared/common/test_hooks.h"

namespace seamfs::replication {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStepInterval = 20ms;
constexpr Duration kReplyTimeout = 10s;

std::string describe_copy(TargetId target, const wire::DigestPage& page, ListingKey key) {
  const bool has_chunk = std::ranges::any_of(
      page.chunks(), [key](const auto& chunk) { return decode_key(chunk.key()) == key; });
  return fmt::format("server {} {} it", get_server_id(target), has_chunk ? "has" : "lacks");
}

}  // namespace

void GroupScrubber::start_scrub() {
  wire::GroupScrubState scrub = state_.log.get_scrub_state();
  scrub.mutable_cursor()->Clear();
  scrub.set_generation(std::max(scrub.generation(), context_.map.scrub_generation));
  scrub.clear_has_skipped_replica();
  state_.log.set_scrub_state(scrub);
  step_.reset();
  timer_.cancel();
}

bool GroupScrubber::is_scrub_due() const {
  const wire::GroupScrubState& scrub = state_.log.get_scrub_state();
  if (scrub.generation() < context_.map.scrub_generation) return true;
  // Version 0.2.0 may have left replicas that differ, so they are compared once all are present.
  const auto is_streaming = [](const auto& entry) {
    return entry.second.state == BackupState::State::kStreaming;
  };
  const auto& backups = backups_.get_backups();
  return !scrub.has_compared_all_replicas() && !is_scrubbing() &&
         std::ssize(backups) + 1 >= kReplicaCount && std::ranges::all_of(backups, is_streaming);
}

void GroupScrubber::resume_scrub() {
  if (is_scrub_due()) start_scrub();
  if (is_scrubbing()) {
    if (!step_ && !timer_.is_pending()) start_step();
    return;
  }
  // Findings are only added between scrubs, so their count shows a change.
  const int finding_count = state_.log.get_scrub_state().findings_size();
  if (std::exchange(informed_finding_count_, finding_count) != finding_count) {
    informed_routes_.clear();
  }
  for (const auto& [target, backup] : backups_.get_backups()) {
    if (informed_routes_[target] != backup.route) send_state(backup);
  }
}

void GroupScrubber::send_state(const BackupState& backup) {
  if (backup.state != BackupState::State::kStreaming) return;
  wire::DigestRequest& request =
      *context_.channels.add_message(backup.route).mutable_digest_request();
  request.set_request_id(request_id_);
  *request.mutable_state() = state_.log.get_scrub_state();
  informed_routes_[backup.member.target] = backup.route;
  if (step_) step_->awaited_targets.insert(backup.member.target);
}

void GroupScrubber::schedule_step(Duration delay) {
  timer_.start(delay, [this] { start_step(); });
}

void GroupScrubber::start_step() {
  step_ = std::make_shared<Step>();
  step_->begin = decode_key(state_.log.get_scrub_state().cursor());
  ++request_id_;
  for (const auto& [target, backup] : backups_.get_backups()) send_state(backup);
  step_->awaited_targets.empty() ? load_local_page() : schedule_step(kReplyTimeout);
}

Status GroupScrubber::handle_digests(TargetId target, const wire::DigestPage& page) {
  if (!step_ || page.request_id() != request_id_) return {};
  if (decode_key(page.end()) <= step_->begin || step_->awaited_targets.erase(target) == 0) {
    return make_error(EPROTO, "unexpected digest page: end_inode={}", page.end().inode());
  }
  step_->pages[target] = page;
  step_->end = std::min(step_->end, decode_key(page.end()));
  if (step_->awaited_targets.empty()) load_local_page();
  return {};
}

void GroupScrubber::load_local_page() {
  timer_.cancel();
  const std::weak_ptr<Step> weak = step_;
  const auto read_page = [this, weak] {
    if (weak.expired()) return;
    step_->references.clear();
    step_->local_page = read_digest_page(context_.store, context_.map, state_.group.id(),
                                         step_->begin, &step_->references);
  };
  context_.store.load_index(read_page, [this, weak] {
    if (!weak.expired()) compare_pages();
  });
}

void GroupScrubber::compare_pages() {
  step_->end = std::min(step_->end, decode_key(step_->local_page.end()));
  for (const auto& [target, page] : step_->pages) {
    for (const ListingKey key : list_differing_chunks(page, step_->local_page, step_->end)) {
      // A truncate or a deletion that only one side knows may explain the difference.
      if (truncate_version_ > decode_version(page.version()) ||
          page.map_revision() > context_.map.revision) {
        SEAMFS_COVER("scrub.repeated_page");
        return schedule_step(kStepInterval);
      }
      step_->findings[key] = fmt::format("differs between replicas: primary {}, and {}",
                                         describe_copy(context_.target, step_->local_page, key),
                                         describe_copy(target, page, key));
    }
  }
  std::set<StripeId> checked_stripes;
  for (const auto& [key, data] : step_->references) {
    if (key < step_->end) check_references(key, data, checked_stripes);
  }
  finish_check();
}

void GroupScrubber::check_references(ListingKey key, const ChunkData& data,
                                     std::set<StripeId>& checked_stripes) {
  // The operator has accepted that this copy may refer to stripes that were collected later.
  if (context_.map.get_lost_end(state_.group.id(), key.inode) > 0) return;
  for (const Extent& extent : data.extents) {
    const StripeId stripe = extent.reference.stripe;
    if (!checked_stripes.insert(stripe).second) continue;
    ++step_->unfinished_check_count;
    context_.locate_stripe(key.inode, extent.reference,
                           [this, weak = std::weak_ptr(step_), key, stripe](const Status& status) {
                             if (weak.expired()) return;
                             if (status || status.error().code != ENOENT) return finish_check();
                             confirm_missing_stripe(key, stripe);
                           });
  }
}

// The reference may have been replaced and its stripe collected meanwhile.
void GroupScrubber::confirm_missing_stripe(ListingKey key, StripeId stripe) {
  const auto has_reference = [&store = context_.store, stripe,
                              chunk = ChunkId{state_.group.id(), key.inode, key.position - 1}] {
    return std::ranges::any_of(
        store.list_references(chunk, kWholeFile).extents,
        [stripe](const Extent& extent) { return extent.reference.stripe == stripe; });
  };
  context_.store.load_index(has_reference, [=, this, weak = std::weak_ptr(step_)] {
    if (weak.expired()) return;
    if (!is_serving_()) return step_.reset();
    if (has_reference()) {
      step_->findings[key] = fmt::format("refers to stripe {}, which has no fragment", stripe);
    }
    finish_check();
  });
}

void GroupScrubber::finish_check() {
  if (--step_->unfinished_check_count > 0) return;
  const std::shared_ptr<Step> step = std::exchange(step_, nullptr);
  std::map<InodeId, uint64_t> chunk_indexes;
  for (const wire::ChunkAddress& finding : state_.log.get_scrub_state().findings()) {
    const ListingKey key{finding.inode(), finding.index() + 1};
    const bool has_uncompared_copy =
        std::ssize(step->pages) + 1 < kReplicaCount ||
        std::ranges::any_of(backups_.get_backups(), [&](const auto& entry) {
          return !step->pages.contains(entry.first) &&
                 entry.second.inconsistent_inodes.contains(key.inode);
        });
    if (key < step->begin || key >= step->end || has_uncompared_copy) {
      chunk_indexes[key.inode] = finding.index();
    }
  }
  for (const auto& [key, description] : step->findings) {
    if (context_.map.is_deleted(key.inode)) continue;
    SEAMFS_COVER("scrub.inconsistent_chunk");
    spdlog::error("inode={} chunk={} {}", key.inode, key.position - 1, description);
    chunk_indexes[key.inode] = key.position - 1;
  }
  wire::GroupScrubState scrub = state_.log.get_scrub_state();
  scrub.clear_findings();
  scrub.clear_cursor();
  if (std::ssize(step->pages) + 1 < kReplicaCount ||
      step->pages.size() < backups_.get_backups().size()) {
    scrub.set_has_skipped_replica(true);
  }
  for (const auto& [inode, index] : chunk_indexes) {
    if (scrub.findings_size() < kMaxFindingCount)
      encode_chunk({0, inode, index}, scrub.add_findings());
  }
  if (step->end != kListingEnd) {
    encode_key(step->end, scrub.mutable_cursor());
  } else if (!scrub.has_skipped_replica()) {
    scrub.set_has_compared_all_replicas(true);
  }
  state_.log.set_scrub_state(scrub);
  informed_routes_.clear();
  if (is_scrubbing()) return schedule_step(kStepInterval);
  SEAMFS_COVER("scrub.group_complete");
}

}  // namespace seamfs::replication
