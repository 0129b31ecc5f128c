#include "tools/survey/index_sampler.h"

#include <algorithm>

#include "shared/common/arithmetic.h"

namespace seamfs {
namespace {

constexpr size_t kMaxRefreshedTailCount = 16;  // In one sample.
// Slots that are further apart are listed separately.
constexpr uint64_t kMaxSlotDistance = 32;

}  // namespace

IndexSampler::IndexSampler(const InspectedFile& file, const SurveyLayout& layout)
    : file_(file),
      layout_(layout),
      map_(layout, [&file](ByteRange range) { return file.count_saved_bytes(range); }) {}

Result<IndexSample> IndexSampler::take_sample(const std::set<uint64_t>& tail_slots) {
  const auto attributes = file_.client->call(&Client::get_file_attributes, file_.handle);
  SEAMFS_RETURN_IF_ERROR(attributes);
  sample_.time = std::chrono::steady_clock::now();
  if (attributes->size < sample_.size) {  // A truncate.
    sample_.tails.clear();
    sample_.saved_header_bytes = 0;
  }
  sample_.size = attributes->size;
  sample_.saved_bytes = std::min(attributes->stored_bytes, attributes->size);
  sample_.is_sealed = attributes->inode.is_sealed();
  sample_.is_deleted = attributes->inode.link_count() == 0;
  sample_.has_accepted_loss = attributes->has_accepted_loss;
  SEAMFS_RETURN_IF_ERROR(update_tails(tail_slots));
  if (sample_.saved_header_bytes < layout_.header_bytes) {
    const auto header_bytes =
        file_.count_saved_bytes({0, std::min(layout_.header_bytes, sample_.size)});
    SEAMFS_RETURN_IF_ERROR(header_bytes);
    sample_.saved_header_bytes = *header_bytes;
  }
  SEAMFS_RETURN_IF_ERROR(map_.update_cells(sample_.size, sample_.saved_bytes < sample_.size));
  sample_.map = map_.format_cells();
  sample_.records_per_cell = map_.get_records_per_cell();
  return sample_;
}

Status IndexSampler::update_tails(const std::set<uint64_t>& tail_slots) {
  const auto is_unused = [&](const auto& entry) { return !tail_slots.contains(entry.first); };
  std::erase_if(sample_.tails, is_unused);
  std::erase_if(empty_slots_, is_unused);
  Slots slots;
  std::vector<std::pair<uint64_t, uint64_t>> outdated_tails;
  for (const uint64_t slot : tail_slots) {
    if (const auto tail = sample_.tails.find(slot); tail == sample_.tails.end()) {
      const auto [entry, is_new] = empty_slots_.try_emplace(slot);
      const bool has_changed =
          std::exchange(entry->second, sample_.saved_bytes) != sample_.saved_bytes;
      if (is_new || has_changed) slots.push_back(slot);
    } else if (tail->second.file_saved_bytes != sample_.saved_bytes) {
      outdated_tails.emplace_back(tail->second.file_saved_bytes, slot);
    }
  }
  std::ranges::sort(outdated_tails);
  outdated_tails.resize(std::min(outdated_tails.size(), kMaxRefreshedTailCount));
  for (const auto& [saved_bytes, slot] : outdated_tails) slots.push_back(slot);
  std::ranges::sort(slots);
  const uint64_t row_count =
      divide_rounding_up(layout_.count_records_below(sample_.size), layout_.writer_count);
  return search_tails(slots, {0, row_count}, row_count - 1);
}

Status IndexSampler::search_tails(const Slots& slots, ByteRange rows, uint64_t row) {
  if (slots.empty() || rows.empty()) return {};
  const auto saved_slots = probe_row(slots, row);
  SEAMFS_RETURN_IF_ERROR(saved_slots);
  Slots missing_slots;
  std::ranges::set_difference(slots, *saved_slots, std::back_inserter(missing_slots));
  SEAMFS_RETURN_IF_ERROR(search_tails(missing_slots, {rows.begin, row}, (rows.begin + row) / 2));
  return search_tails(*saved_slots, {row + 1, rows.end}, (row + 1 + rows.end) / 2);
}

Result<IndexSampler::Slots> IndexSampler::probe_row(const Slots& slots, uint64_t row) {
  const auto get_last_byte = [&](uint64_t slot) {
    return layout_.get_record_range(row * layout_.writer_count + slot).end - 1;
  };
  Slots saved_slots;
  for (auto next = slots.begin(); next != slots.end();) {
    auto last = std::adjacent_find(next, slots.end(), [](uint64_t slot, uint64_t successor) {
      return successor - slot > kMaxSlotDistance;
    });
    if (last == slots.end()) --last;
    const auto visit_page = [&](const InspectedFile::ExtentPage& page) -> Status {
      for (const auto& entry : page) {
        for (; next <= last && get_last_byte(*next) < entry.range().end(); ++next) {
          if (get_last_byte(*next) < entry.range().begin()) continue;
          saved_slots.push_back(*next);
          sample_.tails[*next] = {row * layout_.writer_count + *next, entry.writer_session(),
                                  sample_.saved_bytes};
        }
      }
      return {};
    };
    const ByteRange range{get_last_byte(*next), get_last_byte(*last) + 1};
    SEAMFS_RETURN_IF_ERROR(file_.visit_extents(range.intersect({0, sample_.size}), visit_page));
    next = last + 1;
  }
  return saved_slots;
}

}  // namespace seamfs
