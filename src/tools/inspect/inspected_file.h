#pragma once

#include "client/api/blocking_client.h"
#include "tools/command/command.h"

namespace seamfs {

inline constexpr const char* kAcceptedLossNotice =
    "ACCEPTED LOSS: the holes and the end of this file may be lost data, and read as EIO";

// The arguments that all inspection commands share.
struct InspectionArguments {
  std::filesystem::path cluster_file;
  std::string path;
  bool is_json = false;

  void add_to_command(CLI::App& command);
};

// A file that is open for reading, through a client of its own.
struct InspectedFile {
  using ExtentPage = std::vector<wire::ExtentListReply::Entry>;

  // ClientOptions describes `reads_saved_sizes`.
  static Result<InspectedFile> open(const InspectionArguments& arguments,
                                    bool reads_saved_sizes = false);

  // Passes the saved extents in `range` to `visit`, ascending, a page at a time. Disturbs no
  // writer. With `ignores_writers`, the extents of different writers are merged.
  Status visit_extents(ByteRange range, const std::function<Status(const ExtentPage&)>& visit,
                       bool ignores_writers = false) const;

  // Counts the saved bytes of `range`. With `is_coherent`, writers first flush theirs.
  [[nodiscard]] Result<uint64_t> count_saved_bytes(ByteRange range, bool is_coherent = false) const;

  std::unique_ptr<BlockingClient> client;
  HandleId handle = 0;
  uint64_t size = 0;  // When it was opened.
  bool has_accepted_loss = false;
  FileLayout layout;
  wire::Inode inode;
};

}  // namespace seamfs
