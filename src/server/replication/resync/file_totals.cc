#include "server/replication/resync/file_totals.h"

#include "shared/common/test_hooks.h"

namespace seamfs::replication {
namespace {

using Totals = wire::FileTotalsPage::File;

constexpr size_t kPageFileCount = 512;

bool are_equal(const Totals& left, const Totals& right) {
  return left.data_end() == right.data_end() && left.size_floor() == right.size_floor() &&
         (!left.has_stored_bytes() || !right.has_stored_bytes() ||
          left.stored_bytes() == right.stored_bytes());
}

}  // namespace

wire::FileTotalsPage read_file_totals(Store& store, GroupId group, InodeId first_inode) {
  const std::vector<FileState> files = store.list_files(group, first_inode, kPageFileCount);
  wire::FileTotalsPage page;
  page.set_first_inode(first_inode);
  page.set_end_inode(files.size() == kPageFileCount ? files.back().inode + 1 : kListingEnd.inode);
  for (const FileState& file : files) {
    Totals& totals = *page.add_files();
    totals.set_inode(file.inode);
    totals.set_data_end(file.data_end);
    totals.set_size_floor(file.size_floor);
    if (file.has_exact_stored_bytes) totals.set_stored_bytes(file.stored_bytes);
  }
  return page;
}

wire::ListingDifference compare_file_totals(Store& store, const ClusterMap& map, GroupId group,
                                            const wire::FileTotalsPage& expected) {
  const wire::FileTotalsPage local = read_file_totals(store, group, expected.first_inode());
  std::map<InodeId, std::pair<Totals, Totals>> files;
  for (const Totals& totals : expected.files()) files[totals.inode()].first = totals;
  for (const Totals& totals : local.files()) files[totals.inode()].second = totals;
  wire::ListingDifference difference;
  difference.mutable_end()->set_inode(std::min(expected.end_inode(), local.end_inode()));
  for (const auto& [inode, totals] : files) {
    if (inode < difference.end().inode() && !map.is_deleted(inode) &&
        !are_equal(totals.first, totals.second) && SEAMFS_RULE("D3")) {
      difference.add_chunks()->set_inode(inode);
    }
  }
  return difference;
}

}  // namespace seamfs::replication
