#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>
#include <vector>

#include "shared/common/range_set.h"
#include "shared/protocol/map.pb.h"

namespace seamfs {

inline constexpr uint64_t kInodesPerPage = 1024;  // Part of the formats of etcd and the disks.
inline constexpr uint32_t kFileSectionCount = 256;

using SectionDigests = google::protobuf::RepeatedField<uint64_t>;  // Trailing zeros are omitted.

// The tombstones (M4), marks, seals and loss limits of all files. A tombstone ends the rest.
//
// The state is divided into pages of consecutive inodes, which copies of a table share. A change
// costs one page. Pages are dealt round-robin to sections. Equal sections have equal digests,
// whatever their histories, so two tables are synchronized by sending the sections that differ.
class FileStateTable {
 public:
  using MarkKind = wire::InodeMark::Kind;

  // Replaces the update's sections, and then applies its changes of files.
  void apply_update(const wire::MapUpdate& update);
  void delete_inodes(ByteRange inodes);
  // Sets the tombstones and marks of a page to those that copy_bitmaps() has returned.
  void set_bitmaps(const wire::FilePage& bitmaps);
  void set_seal_revisions(Revision revision);
  // Afterwards exactly the TRASHED inodes are RECOVERED.
  void mark_trashed_as_recovered();

  [[nodiscard]] bool empty() const { return sections_.empty(); }
  [[nodiscard]] bool is_deleted(InodeId inode) const;
  [[nodiscard]] bool is_page_deleted(uint64_t page_index) const;
  [[nodiscard]] bool has_mark(InodeId inode, MarkKind kind) const;
  [[nodiscard]] bool is_write_once(InodeId inode) const {
    return has_mark(inode, wire::InodeMark::WRITE_ONCE);
  }
  [[nodiscard]] bool is_over_quota(InodeId inode) const {
    return has_mark(inode, wire::InodeMark::OVER_QUOTA);
  }
  // Returns the length of the prefix of a write-once file that stays writable.
  [[nodiscard]] uint64_t get_header_bytes(InodeId inode) const;
  // The results are valid until the next change.
  [[nodiscard]] const wire::Seal* find_seal(InodeId inode) const;
  [[nodiscard]] const wire::LossLimit* find_loss_limit(InodeId inode) const;
  [[nodiscard]] bool is_sealed(InodeId inode) const { return find_seal(inode) != nullptr; }
  // Returns the page without its seals and loss limits.
  [[nodiscard]] wire::FilePage copy_bitmaps(uint64_t page_index) const;

  // These visit all pages. Their results are in no particular order.
  [[nodiscard]] std::vector<uint64_t> list_page_indexes() const;
  [[nodiscard]] std::vector<wire::Seal> list_seals() const;
  [[nodiscard]] std::vector<wire::LossLimit> list_loss_limits() const;
  // Returns the tombstones that `other` lacks. Visits only the sections that differ.
  [[nodiscard]] RangeSet list_deletions_absent_from(const FileStateTable& other) const;

  [[nodiscard]] uint64_t get_digest() const;
  [[nodiscard]] SectionDigests list_section_digests() const;
  [[nodiscard]] std::vector<uint32_t> list_differing_sections(const SectionDigests& digests) const;
  [[nodiscard]] size_t estimate_section_bytes(uint32_t section_index) const;
  [[nodiscard]] wire::FileSection encode_section(uint32_t section_index) const;
  void replace_section(const wire::FileSection& encoded);

 private:
  class Editor;

  struct Page {
    wire::FilePage contents;  // Not empty, and not wholly deleted.
    uint64_t digest = 0;
    size_t byte_count = 0;
  };
  // Its keys are rows: page indexes divided by kFileSectionCount.
  struct Section {
    absl::btree_map<uint64_t, std::shared_ptr<const Page>> pages;
    RangeSet deleted_rows;  // Pages whose inodes are all deleted.
    uint64_t digest = 0;    // The sum over both.
    size_t page_byte_count = 0;

    void erase_pages(ByteRange rows);
    void delete_rows(uint32_t section_index, ByteRange rows);
  };

  [[nodiscard]] const Section& get_section(uint32_t section_index) const;
  // Returns an empty page for one that is wholly deleted.
  [[nodiscard]] const wire::FilePage& get_page(uint64_t page_index) const;
  [[nodiscard]] wire::FilePage copy_page(uint64_t page_index) const;
  // Brings `page` into its canonical form. Does nothing if the page is wholly deleted already.
  void store_page(wire::FilePage page);

  std::map<uint32_t, Section> sections_;  // Lacks the empty ones.
};

// True if FileStateTable::apply_update() would use any part of `update`.
bool has_file_changes(const wire::MapUpdate& update);
// Returns those parts.
wire::MapUpdate copy_file_changes(const wire::MapUpdate& update);

}  // namespace seamfs
