#include "client/fuse/kernel/kernel_size.h"

#include <utility>

namespace seamfs {
namespace {

constexpr size_t kMaxBarrierCount = 4096;

}  // namespace

uint64_t KernelSize::get_known_size() const {
  const std::lock_guard lock(mutex_);
  return known_size_;
}

void KernelSize::start_query() {
  const std::lock_guard lock(mutex_);
  growth_during_query_ = 0;
}

void KernelSize::finish_query(uint64_t size) {
  const std::lock_guard lock(mutex_);
  const uint64_t old_size = std::exchange(known_size_, std::max(size, growth_during_query_));
  if (known_size_ == old_size) return;
  sizes_.insert(old_size);  // Replies have carried it until now.
  sizes_.insert(known_size_);
}

KernelSize::Snapshot KernelSize::take_snapshot() {
  const std::lock_guard lock(mutex_);
  // The sizes that a forced size replaces are gone from `sizes_`, because no write can read them.
  const bool is_pending = forced_size_ && !forced_size_->is_reached;
  const bool is_limited = forced_size_ && forced_size_->is_limit;
  return {.known_size = known_size_,
          .size_limit = is_limited ? std::min(forced_size_->size, known_size_) : known_size_,
          .min_cached_size = sizes_.get_min_current_size(),
          .may_be_smaller = is_pending || sizes_.has_current_size({0, known_size_}),
          .may_be_larger = sizes_.has_current_size({known_size_ + 1, UINT64_MAX}),
          .is_lowering_pending = forced_size_ && forced_size_->replaces_larger_size,
          .sequence = sizes_.advance_sequence()};
}

bool KernelSize::needs_locked_request(RequestOrigin origin) {
  const std::lock_guard lock(mutex_);
  if (origin.thread_id != 0 && forced_size_ && forced_size_->thread_id == origin.thread_id) {
    clear_forced_size();
  }
  // A barrier covers only its own thread.
  if ((origin.thread_id == 0 || expects_unproven_writes_) && sizes_.has_superseded_size()) {
    return true;
  }
  return forced_size_ && (forced_size_->size > known_size_ ||
                          (forced_size_->can_lower && forced_size_->size < known_size_));
}

std::optional<KernelSize::ExcessReply> KernelSize::find_excess_reply() const {
  const std::lock_guard lock(mutex_);
  if (!forced_size_ || forced_size_->size <= known_size_ || unanswered_write_) return std::nullopt;
  return ExcessReply{forced_size_->thread_id, forced_size_->size, forced_size_->can_lower,
                     forced_size_->written_range};
}

void KernelSize::remove_size_limit() {
  const std::lock_guard lock(mutex_);
  if (forced_size_) forced_size_->is_limit = false;
}

void KernelSize::record_raise(const Snapshot& snapshot) {
  const std::lock_guard lock(mutex_);
  if (forced_size_ && forced_size_->size <= snapshot.size_limit) forced_size_->is_reached = true;
  sizes_.insert(snapshot.size_limit);  // The known size may have fallen since.
  supersede_sizes({0, snapshot.size_limit}, snapshot.sequence);
}

void KernelSize::record_lowering(const Snapshot& snapshot) {
  const std::lock_guard lock(mutex_);
  supersede_sizes({snapshot.known_size + 1, UINT64_MAX}, snapshot.sequence);
}

void KernelSize::record_short_read(uint64_t size) {
  const std::lock_guard lock(mutex_);
  if (sizes_.has_current_size({size + 1, UINT64_MAX})) sizes_.insert(size);
}

void KernelSize::record_barrier(RequestOrigin origin) {
  const std::lock_guard lock(mutex_);
  if (origin.thread_id == 0 || writable_handles_.empty()) return;
  if (barriers_.size() >= kMaxBarrierCount) barriers_.clear();
  barriers_[origin.thread_id] = {origin.request_id, sizes_.advance_sequence()};
}

void KernelSize::record_locked_request() {
  const std::lock_guard lock(mutex_);
  clear_forced_size();
  sizes_.erase_superseded();
}

void KernelSize::add_writable_handle(HandleId handle) {
  const std::lock_guard lock(mutex_);
  writable_handles_[handle] = sizes_.advance_sequence();
}

void KernelSize::expect_unproven_writes() {
  const std::lock_guard lock(mutex_);
  expects_unproven_writes_ = true;
}

void KernelSize::remove_handle(HandleId handle) {
  const std::lock_guard lock(mutex_);
  if (writable_handles_.erase(handle) == 0 || !writable_handles_.empty()) return;
  if (forced_size_ && !forced_size_->can_lower) clear_forced_size();
  sizes_.erase_superseded();
  barriers_ = {};
  expects_unproven_writes_ = false;
  last_piece_.reset();
}

KernelSize::WriteEvidence KernelSize::start_write(RequestOrigin origin, HandleId handle,
                                                  ByteRange range) {
  const std::lock_guard lock(mutex_);
  unanswered_write_ = range;
  // The kernel applies the ends of an asynchronous call's pieces only after the last one.
  if (forced_size_ && (forced_size_->can_lower || forced_size_->size != range.begin)) {
    clear_forced_size();
  }
  const bool is_at_size = is_possible(origin, handle, range.begin);
  const auto piece = std::exchange(last_piece_, std::nullopt);
  const bool is_next_piece = piece && piece->end == range.begin;
  failed_call_end_ = failed_call_end_ == range.begin ? std::optional(range.end) : std::nullopt;
  // An asynchronous call waits for its replies too if it extends the cached size.
  return {.may_be_append = is_at_size || is_next_piece,
          .is_locked = range.end > sizes_.get_max_size(),
          .follows_own_piece = is_next_piece && !piece->has_failed,
          .follows_failed_piece = is_next_piece && piece->has_failed && !is_at_size,
          .may_continue_failed_call = failed_call_end_.has_value()};
}

void KernelSize::record_growth(uint64_t end) {
  const std::lock_guard lock(mutex_);
  growth_during_query_ = std::max(growth_during_query_, end);
  if (end <= known_size_) return;
  known_size_ = end;
  sizes_.insert(end);
}

void KernelSize::record_write_reply(RequestOrigin origin, uint64_t end, bool is_locked) {
  const std::lock_guard lock(mutex_);
  has_abandoned_write_ = false;
  const ByteRange range = std::exchange(unanswered_write_, std::nullopt).value_or(ByteRange{});
  sizes_.erase_superseded(end);
  if (sizes_.has_current_size({0, end})) {
    sizes_.insert(end);
    forced_size_ = {.size = end, .thread_id = origin.thread_id, .written_range = range};
    if (is_locked) supersede_sizes({0, end}, sizes_.advance_sequence());
  }
  if (is_locked) sizes_.erase_superseded();
}

void KernelSize::record_append_piece(uint64_t end, bool has_failed) {
  const std::lock_guard lock(mutex_);
  last_piece_ = {end, has_failed};
  // Either the request is locked, or the cached size had reached `end` before it.
  sizes_.erase_superseded(end);
}

void KernelSize::finish_write() {
  const std::lock_guard lock(mutex_);
  unanswered_write_.reset();
}

void KernelSize::record_failed_write(uint64_t end, bool is_abandoned) {
  const std::lock_guard lock(mutex_);
  unanswered_write_.reset();
  failed_call_end_ = end;
  has_abandoned_write_ |= is_abandoned;
}

bool KernelSize::start_truncation(RequestOrigin origin, HandleId handle, uint64_t size) {
  const std::lock_guard lock(mutex_);
  return std::exchange(has_abandoned_write_, false) || is_possible(origin, handle, size);
}

void KernelSize::record_setattr_reply(RequestOrigin origin, uint64_t size) {
  const std::lock_guard lock(mutex_);
  forced_size_ = {.size = size, .can_lower = true, .thread_id = origin.thread_id, .is_limit = true};
  forced_size_->replaces_larger_size = sizes_.has_current_size({size + 1, UINT64_MAX});
  supersede_sizes({0, UINT64_MAX}, sizes_.advance_sequence());
  sizes_.erase_superseded();
  last_piece_.reset();
}

void KernelSize::supersede_sizes(ByteRange range, Sequence limit) {
  sizes_.insert(known_size_);
  insert_forced_size();
  sizes_.supersede(range, limit);
  if (writable_handles_.empty()) sizes_.erase_superseded();
}

// The end of a write has no effect once a notification has gone beyond it.
void KernelSize::insert_forced_size() {
  if (forced_size_ &&
      (forced_size_->can_lower || !forced_size_->is_reached || forced_size_->size >= known_size_)) {
    sizes_.insert(forced_size_->size);
  }
}

void KernelSize::clear_forced_size() {
  insert_forced_size();  // The kernel may have applied it just now.
  forced_size_.reset();
}

bool KernelSize::is_possible(RequestOrigin origin, HandleId handle, uint64_t size) const {
  const auto opened = writable_handles_.find(handle);
  Sequence start = opened != writable_handles_.end() ? opened->second : 0;
  const auto barrier = barriers_.find(origin.thread_id);
  if (barrier != barriers_.end() && barrier->second.request_id < origin.request_id) {
    start = std::max(start, barrier->second.sequence);
  }
  return sizes_.contains(size, start);
}

}  // namespace seamfs
