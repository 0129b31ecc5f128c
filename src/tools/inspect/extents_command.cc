#include <nlohmann/json.hpp>

#include "client/api/batch_read.h"
#include "shared/common/escape.h"
#include "shared/protocol/conversions.h"
#include "tools/command/json_output.h"
#include "tools/inspect/commands.h"
#include "tools/inspect/inspected_file.h"

namespace seamfs {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxSessionsPerCall = 2000;

struct ExtentsArguments {
  InspectionArguments file;
  uint64_t offset = 0;
  uint64_t length = kMaxFileBytes;
  bool is_summary = false;
};

struct Writer {
  std::string node_name = "unknown";
  uint32_t process_id = 0;
  uint64_t byte_count = 0;
  uint64_t extent_count = 0;
};

// Prints extents as they arrive, since a survey has millions. Joins adjacent ones of one writer.
class ExtentPrinter {
 public:
  ExtentPrinter(const InspectedFile& file, const ExtentsArguments& arguments)
      : client_(*file.client), is_json_(arguments.file.is_json), is_summary_(arguments.is_summary) {
    if (is_json_) {
      fmt::print(R"({{"size":{},"has_accepted_loss":{},"extents":[)", file.size,
                 file.has_accepted_loss);
      return;
    }
    if (file.has_accepted_loss) fmt::print("{}\n", kAcceptedLossNotice);
    if (!is_summary_) {
      fmt::print(kExtentFormat, "OFFSET", "LENGTH", "SESSION", "NODE");
    }
  }

  Status add_page(const InspectedFile::ExtentPage& page) {
    SEAMFS_RETURN_IF_ERROR(look_up_writers(page));
    for (const auto& entry : page) {
      const ByteRange range = decode_range(entry.range());
      if (range.begin != pending_range_.end || entry.writer_session() != pending_session_) {
        print_pending_extent();
        pending_range_.begin = range.begin;
        pending_session_ = entry.writer_session();
      }
      pending_range_.end = range.end;
    }
    return {};
  }

  void finish() {
    print_pending_extent();
    if (is_json_) return print_writers_as_json();
    if (!is_summary_) fmt::print("\n");
    fmt::print(kWriterFormat, "BYTES", "EXTENTS", "SESSION", "PID", "NODE");
    for (const auto& [session, writer] : writers_) {
      fmt::print(kWriterFormat, writer.byte_count, writer.extent_count, session, writer.process_id,
                 escape_bytes(writer.node_name));
    }
  }

 private:
  static constexpr std::string_view kExtentFormat = "{:>16} {:>12} {:>8}  {}\n";
  static constexpr std::string_view kWriterFormat = "{:>16} {:>12} {:>8} {:>8}  {}\n";

  Status look_up_writers(const InspectedFile::ExtentPage& page) {
    std::vector<SessionId> sessions;
    for (const auto& entry : page) {
      const SessionId session = entry.writer_session();
      if (writers_.try_emplace(session).second) sessions.push_back(session);
      const bool is_due = sessions.size() == kMaxSessionsPerCall || &entry == &page.back();
      if (sessions.empty() || !is_due) continue;
      const auto list = client_.call(&Client::list_sessions, std::exchange(sessions, {}));
      SEAMFS_RETURN_IF_ERROR(list);
      for (const auto& found : list->entries()) {
        writers_[found.session().id()] = {found.node_name(), found.process_id()};
      }
    }
    return {};
  }

  void print_pending_extent() {
    if (pending_range_.empty()) return;
    Writer& writer = writers_[pending_session_];
    writer.byte_count += pending_range_.size();
    ++writer.extent_count;
    if (is_summary_) return;
    if (!is_json_) {
      return fmt::print(kExtentFormat, pending_range_.begin, pending_range_.size(),
                        pending_session_, escape_bytes(writer.node_name));
    }
    fmt::print("{}\n{}", std::exchange(separator_, ","),
               format_json({{"offset", pending_range_.begin},
                            {"length", pending_range_.size()},
                            {"session", pending_session_},
                            {"node", writer.node_name}}));
  }

  void print_writers_as_json() const {
    Json list = Json::array();
    for (const auto& [session, writer] : writers_) {
      list.push_back({{"session", session},
                      {"node", writer.node_name},
                      {"process_id", writer.process_id},
                      {"byte_count", writer.byte_count},
                      {"extent_count", writer.extent_count}});
    }
    fmt::print("\n],\"writers\":{}}}\n", format_json(list));
  }

  BlockingClient& client_;
  bool is_json_;
  bool is_summary_;
  std::map<SessionId, Writer> writers_;
  ByteRange pending_range_;
  SessionId pending_session_ = 0;
  std::string_view separator_;
};

Result<int> run_extents(const ExtentsArguments& arguments) {
  const auto file = InspectedFile::open(arguments.file);
  SEAMFS_RETURN_IF_ERROR(file);
  ExtentPrinter printer(*file, arguments);
  const ByteRange range =
      get_read_range(arguments.offset, arguments.length).intersect({0, file->size});
  SEAMFS_RETURN_IF_ERROR(
      file->visit_extents(range, [&](const auto& page) { return printer.add_page(page); }));
  printer.finish();
  return 0;
}

}  // namespace

void add_extents_command(CLI::App& app) {
  auto arguments = std::make_shared<ExtentsArguments>();
  CLI::App& command = *app.add_subcommand("extents", "Show which node wrote which bytes of a file");
  arguments->file.add_to_command(command);
  command.add_option("--offset", arguments->offset, "The first byte to show");
  command.add_option("--length", arguments->length, "The number of bytes to show");
  command.add_flag("--summary", arguments->is_summary, "Show only the totals of each writer");
  set_action(command, [arguments] { return run_extents(*arguments); });
}

}  // namespace seamfs
