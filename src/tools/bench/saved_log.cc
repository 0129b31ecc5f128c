#include "tools/bench/saved_log.h"

#include <cstring>
#include <fstream>
#include <iterator>

namespace seamfs::bench {
namespace {

// A power of two, so that no line crosses a page and an update is atomic.
constexpr size_t kLineBytes = 16;

std::string format_line(uint64_t record_count) {
  return fmt::format("{:>{}}\n", record_count, kLineBytes - 1);
}

Status finish_writing(std::ofstream& file, const std::string& path) {
  if (file.flush()) return {};
  return make_error(EIO, "cannot write {}: {}", path, std::strerror(errno));
}

}  // namespace

Status create_saved_log(const std::string& path, uint32_t writer_count) {
  std::ofstream file(path);
  for (uint32_t writer = 0; writer < writer_count; ++writer) file << format_line(0);
  return finish_writing(file, path);
}

Result<std::vector<uint64_t>> read_saved_log(const std::string& path, uint32_t writer_count) {
  std::ifstream file(path);
  if (!file) return make_error(errno, "cannot read {}: {}", path, std::strerror(errno));
  std::vector<uint64_t> counts(std::istream_iterator<uint64_t>(file), {});
  if (counts.size() != writer_count) {
    return make_error(EINVAL, "{} lists {} writers, expected {}", path, counts.size(),
                      writer_count);
  }
  return counts;
}

Status update_saved_log(const std::string& path, uint32_t writer, uint64_t record_count) {
  std::ofstream file(path, std::ios::in);
  file.seekp(writer * kLineBytes) << format_line(record_count);
  return finish_writing(file, path);
}

}  // namespace seamfs::bench
