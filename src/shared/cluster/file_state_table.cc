#include "shared/cluster/file_state_table.h"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

constexpr size_t kBitmapBytes = kInodesPerPage / 8;
constexpr size_t kEncodedRangeBytes = 12;
constexpr std::array kMarkKinds{wire::InodeMark::TRASHED, wire::InodeMark::PROTECTED,
                                wire::InodeMark::RECOVERED, wire::InodeMark::WRITE_ONCE,
                                wire::InodeMark::OVER_QUOTA};

uint64_t get_page_index(InodeId inode) { return inode / kInodesPerPage; }
uint32_t get_section_index(uint64_t page_index) { return page_index % kFileSectionCount; }
uint64_t get_row(uint64_t page_index) { return page_index / kFileSectionCount; }
uint64_t make_page_index(uint32_t section_index, uint64_t row) {
  return row * kFileSectionCount + section_index;
}

// Returns the first row of the section whose page index is at least `page_index`.
uint64_t find_first_row(uint32_t section_index, uint64_t page_index) {
  return get_row(page_index) + (section_index < get_section_index(page_index) ? 1 : 0);
}

// Nodes of one release agree on it.
uint64_t hash_bytes(std::string_view bytes) { return std::hash<std::string_view>()(bytes); }

// Adjacent ranges add up to the digest of their union.
uint64_t hash_deleted_rows(uint32_t section_index, ByteRange rows) {
  const auto hash_row = [section_index](uint64_t row) {
    return hash_bytes(std::to_string(make_page_index(section_index, row)));
  };
  return hash_row(rows.end) - hash_row(rows.begin);
}

bool is_bit_set(const std::string& bitmap, InodeId inode) {
  const size_t bit = inode % kInodesPerPage;
  return bit / 8 < bitmap.size() && (static_cast<uint8_t>(bitmap[bit / 8]) >> (bit % 8) & 1) != 0;
}

// `inodes` lie in one page.
void set_bits(std::string& bitmap, ByteRange inodes, bool value) {
  bitmap.resize(kBitmapBytes);
  for (InodeId inode = inodes.begin; inode < inodes.end; ++inode) {
    char& byte = bitmap[inode % kInodesPerPage / 8];
    const int mask = 1 << (inode % 8);
    byte = static_cast<char>(value ? byte | mask : byte & ~mask);
  }
}

void clear_bits(std::string& bitmap, const std::string& cleared_bits) {
  for (size_t index = 0; index < std::min(bitmap.size(), cleared_bits.size()); ++index) {
    bitmap[index] = static_cast<char>(bitmap[index] & ~cleared_bits[index]);
  }
  bitmap.erase(bitmap.find_last_not_of('\0') + 1);
}

const std::string& get_marks(const wire::FilePage& page, wire::InodeMark::Kind kind) {
  if (kind == wire::InodeMark::WRITE_ONCE) return page.write_once_bitmap();
  if (kind == wire::InodeMark::OVER_QUOTA) return page.over_quota_bitmap();
  if (kind == wire::InodeMark::TRASHED) return page.trashed_bitmap();
  return kind == wire::InodeMark::RECOVERED ? page.recovered_bitmap() : page.protected_bitmap();
}

std::string& get_mutable_marks(wire::FilePage& page, wire::InodeMark::Kind kind) {
  if (kind == wire::InodeMark::WRITE_ONCE) return *page.mutable_write_once_bitmap();
  if (kind == wire::InodeMark::OVER_QUOTA) return *page.mutable_over_quota_bitmap();
  if (kind == wire::InodeMark::TRASHED) return *page.mutable_trashed_bitmap();
  return kind == wire::InodeMark::RECOVERED ? *page.mutable_recovered_bitmap()
                                            : *page.mutable_protected_bitmap();
}

// Returns the part of `inodes`, which is not empty, that lies in its first page.
ByteRange crop_to_page(ByteRange inodes) {
  const uint64_t remaining_count = kInodesPerPage - inodes.begin % kInodesPerPage;
  return {inodes.begin, inodes.begin + std::min(inodes.end - inodes.begin, remaining_count)};
}

template <typename Entry>
const Entry* find_entry(const google::protobuf::RepeatedPtrField<Entry>& entries, InodeId inode) {
  const auto entry = std::partition_point(entries.begin(), entries.end(),
                                          [inode](auto& other) { return other.inode() < inode; });
  return entry != entries.end() && entry->inode() == inode ? &*entry : nullptr;
}

template <typename Entry, typename Predicate>
void erase_entries(google::protobuf::RepeatedPtrField<Entry>& entries, Predicate is_erased) {
  entries.erase(std::remove_if(entries.begin(), entries.end(),
                               [&](const Entry& entry) { return is_erased(entry.inode()); }),
                entries.end());
}

// Replaces any entry of the same inode.
template <typename Entry>
void insert_entry(google::protobuf::RepeatedPtrField<Entry>& entries, const Entry& entry) {
  erase_entries(entries, [&](InodeId inode) { return inode == entry.inode(); });
  *entries.Add() = entry;
  for (int index = entries.size() - 1; index > 0 && entries[index - 1].inode() > entry.inode();
       --index) {
    entries.SwapElements(index - 1, index);
  }
}

}  // namespace

void FileStateTable::Section::erase_pages(ByteRange rows) {
  for (auto entry = pages.lower_bound(rows.begin); entry != pages.end() && entry->first < rows.end;
       entry = pages.erase(entry)) {
    digest -= entry->second->digest;
    page_byte_count -= entry->second->byte_count;
  }
}

void FileStateTable::Section::delete_rows(uint32_t section_index, ByteRange rows) {
  erase_pages(rows);
  for (const ByteRange gap : deleted_rows.list_gaps(rows)) {
    digest += hash_deleted_rows(section_index, gap);
  }
  deleted_rows.insert(rows);
}

// Stores a page once for all its consecutive changes.
class FileStateTable::Editor {
 public:
  explicit Editor(FileStateTable& table) : table_(table) {}

  void set_loss_limit(const wire::LossLimit& limit) {
    insert_entry(*open_page(limit.inode()).mutable_loss_limits(), limit);
  }

  void set_seal(const wire::Seal& seal) {
    auto& seals = *open_page(seal.inode()).mutable_seals();
    if (seal.revision() != 0) return insert_entry(seals, seal);
    erase_entries(seals, [&](InodeId inode) { return inode == seal.inode(); });
  }

  void apply_mark(const wire::InodeMark& mark) {
    for (ByteRange inodes = decode_range(mark.inodes()); inodes.begin < inodes.end;
         inodes.begin = crop_to_page(inodes).end) {
      wire::FilePage& page = open_page(inodes.begin);
      set_bits(get_mutable_marks(page, mark.kind()), crop_to_page(inodes), !mark.is_cleared());
      if (mark.kind() != wire::InodeMark::WRITE_ONCE) continue;
      erase_entries(*page.mutable_headers(),
                    [inodes](InodeId inode) { return inodes.contains({inode, inode + 1}); });
    }
    if (mark.header_bytes() == 0) return;
    wire::FilePage::Header header;
    header.set_inode(mark.inodes().begin());
    header.set_byte_count(mark.header_bytes());
    insert_entry(*open_page(header.inode()).mutable_headers(), header);
  }

  void delete_inodes(ByteRange inodes) {
    while (inodes.begin < inodes.end) {
      const ByteRange pages{get_page_index(inodes.begin), get_page_index(inodes.end)};
      if (inodes.begin % kInodesPerPage == 0 && !pages.empty()) {
        delete_pages(pages);
        inodes.begin = pages.end * kInodesPerPage;
      } else {
        set_bits(*open_page(inodes.begin).mutable_deleted_bitmap(), crop_to_page(inodes), true);
        inodes.begin = crop_to_page(inodes).end;
      }
    }
  }

  void close_page() {
    if (page_) table_.store_page(*std::exchange(page_, std::nullopt));
  }

 private:
  wire::FilePage& open_page(InodeId inode) {
    if (page_ && page_->index() == get_page_index(inode)) return *page_;
    close_page();
    return page_.emplace(table_.copy_page(get_page_index(inode)));
  }

  void delete_pages(ByteRange pages) {
    for (uint64_t page = pages.begin; page < std::min(pages.end, pages.begin + kFileSectionCount);
         ++page) {
      const uint32_t index = get_section_index(page);
      table_.sections_[index].delete_rows(index, {get_row(page), find_first_row(index, pages.end)});
    }
  }

  FileStateTable& table_;
  std::optional<wire::FilePage> page_;
};

void FileStateTable::apply_update(const wire::MapUpdate& update) {
  for (const auto& section : update.file_sections()) replace_section(section);
  Editor editor(*this);
  for (const auto& limit : update.loss_limits()) editor.set_loss_limit(limit);
  for (const auto& seal : update.seals()) editor.set_seal(seal);
  for (const auto& mark : update.inode_marks()) editor.apply_mark(mark);
  for (const auto& inodes : update.deleted_inodes()) editor.delete_inodes(decode_range(inodes));
  editor.close_page();
}

void FileStateTable::delete_inodes(ByteRange inodes) {
  Editor editor(*this);
  editor.delete_inodes(inodes);
  editor.close_page();
}

void FileStateTable::set_bitmaps(const wire::FilePage& bitmaps) {
  wire::FilePage page = bitmaps;
  *page.mutable_seals() = get_page(page.index()).seals();
  *page.mutable_loss_limits() = get_page(page.index()).loss_limits();
  store_page(std::move(page));
}

void FileStateTable::set_seal_revisions(Revision revision) {
  for (const uint64_t page_index : list_page_indexes()) {
    if (get_page(page_index).seals().empty()) continue;
    wire::FilePage page = copy_page(page_index);
    for (wire::Seal& seal : *page.mutable_seals()) seal.set_revision(revision);
    store_page(std::move(page));
  }
}

void FileStateTable::mark_trashed_as_recovered() {
  for (const uint64_t page_index : list_page_indexes()) {
    wire::FilePage page = copy_page(page_index);
    if (page.recovered_bitmap() == page.trashed_bitmap()) continue;
    page.set_recovered_bitmap(page.trashed_bitmap());
    store_page(std::move(page));
  }
}

void FileStateTable::store_page(wire::FilePage page) {
  if (is_page_deleted(page.index())) return;
  clear_bits(*page.mutable_deleted_bitmap(), {});
  const std::string& deleted = page.deleted_bitmap();
  for (const MarkKind kind : kMarkKinds) clear_bits(get_mutable_marks(page, kind), deleted);
  const auto has_tombstone = [&deleted](InodeId inode) { return is_bit_set(deleted, inode); };
  erase_entries(*page.mutable_seals(), has_tombstone);
  erase_entries(*page.mutable_loss_limits(), has_tombstone);
  erase_entries(*page.mutable_headers(), has_tombstone);

  const uint32_t section_index = get_section_index(page.index());
  const uint64_t row = get_row(page.index());
  Section& section = sections_[section_index];
  section.erase_pages({row, row + 1});
  const auto has_marks = [&page](MarkKind kind) { return !get_marks(page, kind).empty(); };
  if (std::cmp_equal(std::ranges::count(deleted, '\xff'), kBitmapBytes)) {
    section.delete_rows(section_index, {row, row + 1});
  } else if (!deleted.empty() || std::ranges::any_of(kMarkKinds, has_marks) ||
             !page.seals().empty() || !page.loss_limits().empty()) {
    const std::string bytes = page.SerializeAsString();
    auto stored = std::make_shared<const Page>(std::move(page), hash_bytes(bytes), bytes.size());
    section.digest += stored->digest;
    section.page_byte_count += stored->byte_count;
    section.pages[row] = std::move(stored);
  }
  if (section.pages.empty() && section.deleted_rows.empty()) sections_.erase(section_index);
}

const FileStateTable::Section& FileStateTable::get_section(uint32_t section_index) const {
  static const auto* const kEmptySection = new Section();
  const auto section = sections_.find(section_index);
  return section != sections_.end() ? section->second : *kEmptySection;
}

bool FileStateTable::is_page_deleted(uint64_t page_index) const {
  return get_section(get_section_index(page_index))
      .deleted_rows.contains_value(get_row(page_index));
}

const wire::FilePage& FileStateTable::get_page(uint64_t page_index) const {
  const auto& pages = get_section(get_section_index(page_index)).pages;
  const auto page = pages.find(get_row(page_index));
  return page != pages.end() ? page->second->contents : wire::FilePage::default_instance();
}

wire::FilePage FileStateTable::copy_page(uint64_t page_index) const {
  wire::FilePage page = get_page(page_index);
  page.set_index(page_index);
  return page;
}

bool FileStateTable::is_deleted(InodeId inode) const {
  return !empty() && (is_bit_set(get_page(get_page_index(inode)).deleted_bitmap(), inode) ||
                      is_page_deleted(get_page_index(inode)));
}

bool FileStateTable::has_mark(InodeId inode, MarkKind kind) const {
  return is_bit_set(get_marks(get_page(get_page_index(inode)), kind), inode);
}

uint64_t FileStateTable::get_header_bytes(InodeId inode) const {
  const auto* header = find_entry(get_page(get_page_index(inode)).headers(), inode);
  return header != nullptr ? header->byte_count() : 0;
}

const wire::Seal* FileStateTable::find_seal(InodeId inode) const {
  return find_entry(get_page(get_page_index(inode)).seals(), inode);
}

const wire::LossLimit* FileStateTable::find_loss_limit(InodeId inode) const {
  return find_entry(get_page(get_page_index(inode)).loss_limits(), inode);
}

wire::FilePage FileStateTable::copy_bitmaps(uint64_t page_index) const {
  const wire::FilePage& page = get_page(page_index);
  wire::FilePage bitmaps;
  bitmaps.set_index(page_index);
  bitmaps.set_deleted_bitmap(is_page_deleted(page_index) ? std::string(kBitmapBytes, '\xff')
                                                         : page.deleted_bitmap());
  for (const MarkKind kind : kMarkKinds) get_mutable_marks(bitmaps, kind) = get_marks(page, kind);
  *bitmaps.mutable_headers() = page.headers();
  return bitmaps;
}

std::vector<uint64_t> FileStateTable::list_page_indexes() const {
  std::vector<uint64_t> indexes;
  for (const auto& [index, section] : sections_) {
    for (const auto& [row, page] : section.pages) indexes.push_back(make_page_index(index, row));
    for (const ByteRange rows : section.deleted_rows.list_ranges()) {
      for (uint64_t row = rows.begin; row < rows.end; ++row) {
        indexes.push_back(make_page_index(index, row));
      }
    }
  }
  return indexes;
}

std::vector<wire::Seal> FileStateTable::list_seals() const {
  std::vector<wire::Seal> seals;
  for (const auto& [index, section] : sections_) {
    for (const auto& [row, page] : section.pages) {
      std::ranges::copy(page->contents.seals(), std::back_inserter(seals));
    }
  }
  return seals;
}

std::vector<wire::LossLimit> FileStateTable::list_loss_limits() const {
  std::vector<wire::LossLimit> limits;
  for (const auto& [index, section] : sections_) {
    for (const auto& [row, page] : section.pages) {
      std::ranges::copy(page->contents.loss_limits(), std::back_inserter(limits));
    }
  }
  return limits;
}

RangeSet FileStateTable::list_deletions_absent_from(const FileStateTable& other) const {
  RangeSet inodes;
  const auto compare_page = [&](uint64_t page_index) {
    std::string bitmap = copy_bitmaps(page_index).deleted_bitmap();
    clear_bits(bitmap, other.copy_bitmaps(page_index).deleted_bitmap());
    const InodeId first = page_index * kInodesPerPage;
    for (InodeId inode = first; inode < first + 8 * bitmap.size(); ++inode) {
      const InodeId begin = inode;
      while (inode < first + kInodesPerPage && is_bit_set(bitmap, inode)) ++inode;
      if (inode > begin) inodes.insert({begin, inode});
    }
  };
  for (const auto& [index, section] : sections_) {
    const Section& other_section = other.get_section(index);
    if (section.digest == other_section.digest) continue;
    for (const auto& [row, page] : section.pages) compare_page(make_page_index(index, row));
    for (const ByteRange rows : section.deleted_rows.list_ranges()) {
      for (const ByteRange gap : other_section.deleted_rows.list_gaps(rows)) {
        for (uint64_t row = gap.begin; row < gap.end; ++row) {
          compare_page(make_page_index(index, row));
        }
      }
    }
  }
  return inodes;
}

uint64_t FileStateTable::get_digest() const {
  uint64_t digest = 0;
  for (const auto& [index, section] : sections_) digest += section.digest;
  return digest;
}

SectionDigests FileStateTable::list_section_digests() const {
  SectionDigests digests;
  for (const auto& [index, section] : sections_) {
    digests.Resize(static_cast<int>(index), 0);
    digests.Add(section.digest);
  }
  return digests;
}

std::vector<uint32_t> FileStateTable::list_differing_sections(const SectionDigests& digests) const {
  std::vector<uint32_t> indexes;
  for (int index = 0; std::cmp_less(index, kFileSectionCount); ++index) {
    if (get_section(index).digest != (index < digests.size() ? digests[index] : 0)) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

size_t FileStateTable::estimate_section_bytes(uint32_t section_index) const {
  const Section& section = get_section(section_index);
  return section.page_byte_count + kEncodedRangeBytes * section.deleted_rows.get_range_count();
}

wire::FileSection FileStateTable::encode_section(uint32_t section_index) const {
  const Section& section = get_section(section_index);
  wire::FileSection encoded;
  encoded.set_index(section_index);
  for (const auto& [row, page] : section.pages) *encoded.add_pages() = page->contents;
  for (const ByteRange rows : section.deleted_rows.list_ranges()) {
    encode_range(rows, encoded.add_deleted_rows());
  }
  return encoded;
}

void FileStateTable::replace_section(const wire::FileSection& encoded) {
  const uint32_t index = get_section_index(encoded.index());
  sections_.erase(index);
  for (const wire::Range& rows : encoded.deleted_rows()) {
    if (rows.begin() < rows.end()) sections_[index].delete_rows(index, decode_range(rows));
  }
  for (const wire::FilePage& page : encoded.pages()) store_page(page);
}

bool has_file_changes(const wire::MapUpdate& update) {
  return !update.file_sections().empty() || !update.loss_limits().empty() ||
         !update.seals().empty() || !update.inode_marks().empty() ||
         !update.deleted_inodes().empty();
}

wire::MapUpdate copy_file_changes(const wire::MapUpdate& update) {
  wire::MapUpdate changes;
  *changes.mutable_file_sections() = update.file_sections();
  *changes.mutable_loss_limits() = update.loss_limits();
  *changes.mutable_seals() = update.seals();
  *changes.mutable_inode_marks() = update.inode_marks();
  *changes.mutable_deleted_inodes() = update.deleted_inodes();
  return changes;
}

}  // namespace seamfs
