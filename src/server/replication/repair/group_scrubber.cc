#include "server/replication/repair/group_scrubber.h"

#include <spdlog/spdlog.h>

#include "shared/common/callbacks.h"
#include "shared/common/test_hooks.h"

namespace seamfs::replication {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStepInterval = 20ms;
constexpr Duration kReplyTimeout = 10s;
constexpr size_t kMaxLocatedCount = 32768;

std::string describe_copy(TargetId target, const wire::DigestPage& page, ListingKey key) {
  const bool has_chunk = std::ranges::any_of(
      page.chunks(), [key](const auto& chunk) { return decode_key(chunk.key()) == key; });
  return fmt::format("server {} {} it", get_server_id(target), has_chunk ? "has" : "lacks");
}

// Returns the offset of `key` in the file, or one of its ends if the key is of another file.
uint64_t get_file_offset(ListingKey key, InodeId inode) {
  if (key.inode != inode) return key.inode < inode ? 0 : UINT64_MAX;
  return (std::max<uint64_t>(key.position, 1) - 1) * kChunkBytes;
}

// Returns the first inode of which no chunk precedes `key`.
InodeId get_next_unscanned_inode(ListingKey key) { return key.inode + (key.position > 1 ? 1 : 0); }

}  // namespace

void GroupScrubber::start_scrub() {
  wire::GroupScrubState scrub = state_.log.get_scrub_state();
  scrub.set_generation(std::max(scrub.generation(), context_.map.scrub_generation));
  scrub.clear_has_skipped_replica();
  state_.log.set_scrub_state(scrub);
  move_cursor({});
}

void GroupScrubber::move_cursor(ListingKey cursor) {
  state_.log.set_scrub_cursor(cursor);
  step_.reset();
  timer_.cancel();
  located_stripes_ = {};
}

bool GroupScrubber::is_scrub_due() const {
  const wire::GroupScrubState scrub = state_.log.get_scrub_state();
  if (scrub.generation() < context_.map.scrub_generation) return true;
  // Version 0.2.0 may have left replicas that differ, so they are compared once all are present.
  // Another scrub also names the files that a full list of findings could not take.
  const auto is_streaming = [](const auto& entry) {
    return entry.second.state == BackupState::State::kStreaming;
  };
  const auto& backups = backups_.get_backups();
  const FindingList& findings = state_.log.get_findings();
  return (!scrub.has_compared_all_replicas() ||
          (findings.can_list_more_files() &&
           !findings.has_source_outside(0, list_streaming_disks()))) &&
         !is_scrubbing() && std::ssize(backups) + 1 >= kReplicaCount &&
         std::ranges::all_of(backups, is_streaming) && !has_absent_holder();
}

bool GroupScrubber::has_absent_holder() const {
  return std::ranges::any_of(list_holders(state_.group), [this](TargetId target) {
    return target != context_.target && !backups_.get_backups().contains(target) &&
           !context_.map.targets.at(target).is_out() && SEAMFS_RULE("D4.absent");
  });
}

std::set<DiskId> GroupScrubber::list_streaming_disks() const {
  std::set<DiskId> disks{context_.map.targets.at(context_.target).disk_id()};
  for (const auto& [target, backup] : backups_.get_backups()) {
    if (backup.state != BackupState::State::kStreaming) continue;
    disks.insert(context_.map.targets.at(target).disk_id());
  }
  return disks;
}

// Any holder that is down may have the bytes of a finding from 0.4.0, and may be replaced soon.
void GroupScrubber::record_absent_sources() {
  std::set<DiskId> disks;
  for (const TargetId id : list_holders(state_.group)) {
    const wire::Target& target = context_.map.targets.at(id);
    if (!target.is_up()) disks.insert(target.disk_id());
  }
  state_.log.get_findings().fill_unknown_sources(disks);
}

void GroupScrubber::record_mutation(const Mutation& mutation) {
  if (mutation.kind == Mutation::Kind::kTruncate) {
    truncate_version_ = mutation.version;
    if (step_) step_->findings.erase_range(mutation.inode, {mutation.truncate_size, UINT64_MAX});
  }
  if (step_ && step_->merger) step_->merger->record_mutation(mutation);
}

void GroupScrubber::resume_scrub() {
  if (state_.log.get_findings().has_differing_file(context_.map)) record_absent_sources();
  if (is_scrub_due()) start_scrub();
  // Each new stream may bring the bytes that are missing.
  for (const auto& [target, backup] : backups_.get_backups()) {
    if (backup.state != BackupState::State::kStreaming ||
        std::exchange(known_streams_[target], backup.route) == backup.route) {
      continue;
    }
    if (const auto first = state_.log.get_findings().find_first_missing_byte()) {
      if (!is_scrubbing()) {  // This scrub leaves out the pages before its cursor.
        wire::GroupScrubState scrub = state_.log.get_scrub_state();
        scrub.set_has_skipped_replica(true);
        state_.log.set_scrub_state(scrub);
      }
      const ListingKey key{first->first, get_chunk_index(first->second) + 1};
      move_cursor(std::min(key, state_.log.get_scrub_cursor().value_or(kListingEnd)));
    }
  }
  if (is_scrubbing()) {
    if (!step_ && !timer_.is_pending()) start_step();
    return;
  }
  if (informed_findings_ != state_.log.get_findings()) {
    informed_findings_ = state_.log.get_findings();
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
  step_ = std::make_unique<Step>();
  step_->begin = state_.log.get_scrub_cursor().value_or(ListingKey{});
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

Status GroupScrubber::handle_copy(TargetId target, uint64_t request_id, MessagePayload copy) {
  if (!step_ || !step_->merger) return {};
  return step_->merger->handle_copy(target, request_id, std::move(copy));
}

void GroupScrubber::load_local_page() {
  timer_.cancel();
  auto read_page = [this] {
    step_->local_chunks.clear();
    step_->local_page = read_digest_page(context_.store, context_.map, state_.group.id(),
                                         step_->begin, &step_->local_chunks);
  };
  context_.store.load_index(step_->scope.bind(read_page),
                            step_->scope.bind([this] { compare_pages(); }));
}

void GroupScrubber::compare_pages() {
  step_->end = std::min(step_->end, decode_key(step_->local_page.end()));
  for (const auto& [target, page] : step_->pages) {
    const PageComparison comparison = compare_digest_pages(page, step_->local_page, step_->end);
    for (const ListingKey key : comparison.differing_keys) {
      // A truncate or a deletion that only one side knows may explain the difference.
      if (truncate_version_ > decode_version(page.version()) ||
          page.map_revision() > context_.map.revision) {
        SEAMFS_COVER("scrub.repeated_page");
        return schedule_step(kStepInterval);
      }
      step_->unmerged_chunks[key] =
          fmt::format("primary {}, and {}", describe_copy(context_.target, step_->local_page, key),
                      describe_copy(target, page, key));
    }
    for (const ListingKey key : comparison.uncompared_keys) {
      if (state_.log.get_findings().has_missing_bytes(key.inode,
                                                      get_chunk_range(key.position - 1))) {
        step_->unmerged_chunks.try_emplace(key);
      }
    }
  }
  merge_next_chunk();
}

void GroupScrubber::merge_next_chunk() {
  step_->merger.reset();
  timer_.cancel();
  if (step_->unmerged_chunks.empty()) return check_references();
  const auto next = step_->unmerged_chunks.extract(step_->unmerged_chunks.begin());
  const ChunkId chunk{state_.group.id(), next.key().inode, next.key().position - 1};
  const auto finish = [this, chunk,
                       difference = next.mapped()](const ChunkMerger::Outcome& outcome) {
    const std::string description =
        fmt::format("differs between replicas or has unverified bytes: {}", difference);
    for (const ByteRange range : outcome.differing_ranges.list_ranges()) {
      add_finding(wire::Finding::MISSING_BYTES, chunk.inode, range, description,
                  outcome.source_disks);
    }
    if (outcome.differing_ranges.empty() && !outcome.has_written && !difference.empty() &&
        outcome.is_unchanged) {
      add_finding(wire::Finding::OTHER_DIFFERENCE, chunk.inode, chunk.get_range(), description);
    }
    merge_next_chunk();
  };
  schedule_step(kReplyTimeout);
  step_->merger.emplace(state_, backups_, chunk, ++request_id_, submit_, finish);
}

void GroupScrubber::check_references() {
  std::vector<std::pair<ListingKey, StripeReference>> references;
  absl::flat_hash_set<StripeId> stripes;
  if (located_stripes_.size() > kMaxLocatedCount) located_stripes_.clear();
  for (const auto& [key, chunk] : step_->local_chunks) {
    // The operator has accepted that this copy may refer to stripes that were collected later.
    if (key >= step_->end || context_.map.get_lost_end(state_.group.id(), key.inode) > 0) continue;
    if (!chunk.references) continue;
    for (const Extent& extent : *chunk.references) {
      const StripeId stripe = extent.reference.stripe;
      if (!located_stripes_.contains(stripe) && stripes.insert(stripe).second) {
        references.emplace_back(key, extent.reference);
      }
    }
  }
  const auto check_reference = [&](size_t index, Callback<void> callback) {
    const auto& [key, reference] = references[index];
    context_.locate_stripe(
        key.inode, reference,
        step_->scope.bind([this, key, stripe = reference.stripe,
                           callback = std::move(callback)](const Status& status) mutable {
          (status ? located_stripes_ : step_->unlocated_stripes).insert(stripe);
          if (status || status.error().code != ENOENT) return callback({});
          confirm_missing_stripe(key, stripe, std::move(callback));
        }));
  };
  join_all<void>(references.size(), check_reference, [this](const auto&) { finish_step(); });
}

// The reference may have been replaced and its stripe collected meanwhile.
void GroupScrubber::confirm_missing_stripe(ListingKey key, StripeId stripe,
                                           Callback<void> callback) {
  const ChunkId chunk{state_.group.id(), key.inode, key.position - 1};
  const auto has_reference = [&store = context_.store, stripe, chunk] {
    return std::ranges::any_of(
        store.list_references(chunk, kWholeFile).extents,
        [stripe](const Extent& extent) { return extent.reference.stripe == stripe; });
  };
  context_.store.load_index(
      has_reference, step_->scope.bind([=, this, callback = std::move(callback)]() mutable {
        if (!is_serving_()) return step_.reset();
        if (has_reference()) {
          add_finding(wire::Finding::MISSING_STRIPE, chunk.inode, chunk.get_range(),
                      fmt::format("refers to stripe {}, which has no fragment", stripe));
        }
        callback({});
      }));
}

void GroupScrubber::add_finding(FindingList::Kind kind, InodeId inode, ByteRange range,
                                const std::string& description,
                                const std::set<DiskId>& source_disks) {
  if (context_.map.is_deleted(inode)) return;
  SEAMFS_COVER("scrub.inconsistent_chunk");
  spdlog::error("inode={} chunk={} {}", inode, get_chunk_index(range.begin), description);
  if (kind == wire::Finding::MISSING_BYTES) {
    step_->findings.add_missing_bytes(inode, range, source_disks);
  } else {
    step_->findings.add_range(kind, inode, range);
  }
}

void GroupScrubber::keep_unchecked_stripe_findings() {
  const auto is_unlocated = [this](const Extent& extent) {
    return step_->unlocated_stripes.contains(extent.reference.stripe);
  };
  for (const auto& [key, chunk] : step_->local_chunks) {
    const ByteRange range = get_chunk_range(key.position - 1);
    if (key < step_->end &&
        state_.log.get_findings().overlaps(wire::Finding::MISSING_STRIPE, key.inode, range) &&
        (!chunk.references || std::ranges::any_of(*chunk.references, is_unlocated)) &&
        !context_.map.is_deleted(key.inode) && SEAMFS_RULE("D4.unlocated")) {
      step_->findings.add_range(wire::Finding::MISSING_STRIPE, key.inode, range);
    }
  }
}

// Without the disk on which missing bytes were found, equal holes prove nothing. Only the bytes
// that the primary has by now end that finding. `step.findings` has those that a backup still
// lacks.
void GroupScrubber::erase_checked_findings(const Step& step, InodeId inode,
                                           bool has_absent_source) {
  FindingList& findings = state_.log.get_findings();
  const ByteRange range{get_file_offset(step.begin, inode), get_file_offset(step.end, inode)};
  if (!has_absent_source) return findings.erase_range(inode, range);
  findings.erase_range(wire::Finding::OTHER_DIFFERENCE, inode, range);
  findings.erase_range(wire::Finding::MISSING_STRIPE, inode, range);
  for (auto chunk = step.local_chunks.lower_bound({inode, 0});
       chunk != step.local_chunks.end() && chunk->first.inode == inode; ++chunk) {
    for (const WrittenRange& written : chunk->second.written_ranges) {
      if (is_unverified(written.version)) continue;
      findings.erase_range(wire::Finding::MISSING_BYTES, inode, written.range.intersect(range));
    }
  }
}

void GroupScrubber::finish_step() {
  keep_unchecked_stripe_findings();
  const std::unique_ptr<Step> step = std::move(step_);
  FindingList& findings = state_.log.get_findings();
  const bool lacks_holder = std::ssize(step->pages) + 1 < kReplicaCount || has_absent_holder();
  std::set<DiskId> compared_disks{context_.map.targets.at(context_.target).disk_id()};
  for (const auto& [target, page] : step->pages) {
    compared_disks.insert(context_.map.targets.at(target).disk_id());
  }
  for (const InodeId inode : findings.list_inodes()) {
    const bool has_uncompared_copy =
        lacks_holder || std::ranges::any_of(backups_.get_backups(), [&](const auto& entry) {
          return !step->pages.contains(entry.first) && entry.second.findings.covers_file(inode);
        });
    if (context_.map.is_deleted(inode)) {
      findings.erase_range(inode, kWholeFile);
    } else if (!has_uncompared_copy) {
      erase_checked_findings(*step, inode, findings.has_source_outside(inode, compared_disks));
    }
  }
  const bool has_skipped_replica =
      lacks_holder || step->pages.size() < backups_.get_backups().size();
  if (findings.has_source_outside(0, compared_disks)) {
    findings.list_unlisted_files(context_.map);
  } else if (!has_skipped_replica) {
    const InodeId end_inode = get_next_unscanned_inode(step->end);
    findings.erase_unlisted_files({get_next_unscanned_inode(step->begin), end_inode},
                                  get_file_offset(step->end, end_inode - 1));
  }
  findings.add_findings(step->findings.encode());
  wire::GroupScrubState scrub = state_.log.get_scrub_state();
  scrub.clear_cursor();
  if (has_skipped_replica) scrub.set_has_skipped_replica(true);
  if (step->end != kListingEnd) {
    encode_key(step->end, scrub.mutable_cursor());
  } else if (!scrub.has_skipped_replica()) {
    scrub.set_has_compared_all_replicas(true);
  }
  state_.log.set_scrub_state(scrub);
  informed_routes_.clear();
  if (is_scrubbing()) return schedule_step(kStepInterval);
  located_stripes_ = {};
  SEAMFS_COVER("scrub.group_complete");
}

}  // namespace seamfs::replication
