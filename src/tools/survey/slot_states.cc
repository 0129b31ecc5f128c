#include "tools/survey/slot_states.h"

#include <algorithm>

#include "shared/protocol/writer_state.h"

namespace seamfs {
namespace {

using wire::WriterStatus;

// A slot without a writer needs attention once the median writer has written for this long.
constexpr uint32_t kStartTimeoutSeconds = 60;

bool is_last_record(const SurveyLayout& layout, uint64_t record) {
  return layout.record_count > 0 && record + layout.writer_count >= layout.record_count;
}

bool has_finished(const SurveyLayout& layout, const WriterStatus& writer) {
  return writer.progress().is_closed() && is_last_record(layout, get_last_record(layout, writer));
}

uint64_t count_slots(const SurveyLayout& layout) {
  return std::min(layout.writer_count, layout.record_count > 0 ? layout.record_count : UINT64_MAX);
}

// Returns the lowest record of a running writer if most have written for kStartTimeoutSeconds.
std::optional<uint64_t> find_overdue_record(const SurveyLayout& layout,
                                            const FileWriters& writers) {
  uint64_t lowest_record = UINT64_MAX;
  int64_t balance = 0;
  for (const auto& [slot, writer] : writers.get_slots()) {
    if (writer.state() != WriterStatus::WRITING) continue;
    lowest_record = std::min(lowest_record, get_last_record(layout, writer));
    balance += writer.active_seconds() >= kStartTimeoutSeconds ? 1 : -1;
  }
  return balance > 0 ? std::optional(lowest_record) : std::nullopt;
}

// Returns the slot's latest writer, or nothing if the slot is unused.
std::optional<StalledSlot> find_writer(const SurveyLayout& layout, const FileWriters& writers,
                                       uint64_t slot, const SlotTail* tail) {
  if (const WriterStatus* reported = writers.find_by_slot(slot)) {
    const uint64_t record = get_last_record(layout, *reported);
    if (tail == nullptr || (tail->session != reported->session() && tail->record <= record)) {
      return StalledSlot{slot, *reported, record};
    }
    if (tail->session == reported->session()) {
      // A dead writer may have written more than it has reported, and saved less.
      const bool is_dead = reported->state() == WriterStatus::DEAD;
      return StalledSlot{slot, *reported, is_dead ? tail->record : std::max(record, tail->record)};
    }
  }
  if (tail == nullptr) return std::nullopt;
  return StalledSlot{slot, writers.describe_session(tail->session), tail->record};
}

}  // namespace

std::set<uint64_t> list_tail_slots(const SurveyLayout& layout, const FileWriters& writers) {
  std::set<uint64_t> slots;
  for (uint64_t slot = 0; slot < count_slots(layout); ++slot) {
    const WriterStatus* writer = writers.find_by_slot(slot);
    if (writer == nullptr ||
        (writer->state() != WriterStatus::WRITING && !has_finished(layout, *writer))) {
      slots.insert(slots.end(), slot);
    }
  }
  return slots;
}

SlotStates assess_slots(const SurveyLayout& layout, const FileWriters& writers,
                        const IndexSample& sample, bool is_growing) {
  SlotStates states;
  const auto overdue_record = find_overdue_record(layout, writers);
  const uint64_t present_count = layout.count_records_below(sample.size);
  std::vector<StalledSlot> closed_slots;  // They have remained unfinished.
  for (uint64_t slot = 0; slot < count_slots(layout); ++slot) {
    const WriterStatus* reported = writers.find_by_slot(slot);
    if (reported != nullptr && reported->state() == WriterStatus::WRITING) {
      ++states.writing_count;
      continue;
    }
    const auto entry = sample.tails.find(slot);
    const SlotTail* tail = entry != sample.tails.end() ? &entry->second : nullptr;
    auto found = find_writer(layout, writers, slot, tail);
    if (!found) {
      if (overdue_record) {
        states.stalled_slots.push_back({.slot = slot});
        states.stalled_slots.back().writer.set_state(WriterStatus::BEHIND);
      } else {
        states.unstarted_slots.insert(slot);
      }
      continue;
    }
    WriterStatus& writer = found->writer;
    const uint64_t record = found->last_record.value();
    // Without a report, a session may have died long after it has closed the file.
    if (writer.state() == WriterStatus::DEAD && !writer.has_progress() &&
        layout.record_count == 0 && !writers.has_running_writer() &&
        record + layout.writer_count >= present_count) {
      writer.set_state(WriterStatus::CLOSED);
    }
    if (writer.state() == WriterStatus::WRITING) {
      ++states.writing_count;
    } else if (has_finished(layout, writer) ||
               (tail != nullptr && is_last_record(layout, tail->record))) {
      ++states.finished_count;
    } else if (is_stalled(writer.state())) {
      states.stalled_slots.push_back(*found);
    } else if (!writer.has_progress() && record + layout.writer_count < overdue_record) {
      writer.set_state(WriterStatus::STOPPED);
      states.stalled_slots.push_back(*found);
    } else if (writer.has_progress() || tail->file_saved_bytes == sample.saved_bytes) {
      closed_slots.push_back(*found);
    } else {
      ++states.closed_count;
    }
  }
  const bool has_ended =
      !is_growing && states.writing_count == 0 && 2 * states.finished_count >= count_slots(layout);
  if (!has_ended) states.closed_count += std::exchange(closed_slots, {}).size();
  for (StalledSlot& slot : closed_slots) {
    slot.writer.set_state(WriterStatus::STOPPED);
    states.stalled_slots.push_back(std::move(slot));
  }
  std::ranges::sort(states.stalled_slots, {}, [](const StalledSlot& slot) {
    return std::pair(-slot.writer.state(), slot.slot);
  });
  return states;
}

}  // namespace seamfs
