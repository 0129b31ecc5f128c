#include "shared/common/survey_layout.h"

#include <charconv>
#include <map>
#include <sstream>

#include "shared/common/escape.h"

namespace seamfs {
namespace {

Result<SurveyLayout> parse_pairs(std::string_view value) {
  SurveyLayout layout;
  const std::map<std::string_view, uint64_t*> fields = {{"record_size", &layout.record_bytes},
                                                        {"header_size", &layout.header_bytes},
                                                        {"writers", &layout.writer_count},
                                                        {"records", &layout.record_count}};
  std::istringstream stream{std::string(value)};
  for (std::string pair; stream >> pair;) {
    const size_t separator = pair.find('=');
    if (separator == std::string::npos) {
      return make_error(EINVAL, "{} is not a key=value pair", quote_bytes(pair));
    }
    const auto field = fields.find(std::string_view(pair).substr(0, separator));
    if (field == fields.end()) continue;
    const char* end = pair.data() + pair.size();
    const auto [position, error] =
        std::from_chars(pair.data() + separator + 1, end, *field->second);
    if (error != std::errc() || position != end) {
      return make_error(EINVAL, "{} lacks a decimal number", quote_bytes(pair));
    }
  }
  SEAMFS_RETURN_IF_ERROR(check_survey_layout(layout));
  return layout;
}

}  // namespace

Status check_survey_layout(const SurveyLayout& layout) {
  if (layout.record_bytes == 0 || layout.record_bytes > kMaxFileBytes) {
    return make_error(EINVAL, "record_size={} is not between 1 and {}", layout.record_bytes,
                      kMaxFileBytes);
  }
  if (layout.writer_count == 0 || layout.writer_count > kMaxSurveyWriterCount) {
    return make_error(EINVAL, "writers={} is not between 1 and {}", layout.writer_count,
                      kMaxSurveyWriterCount);
  }
  if (layout.header_bytes > kMaxFileBytes) {
    return make_error(EINVAL, "header_size={} exceeds the file size limit", layout.header_bytes);
  }
  if (layout.record_count > (kMaxFileBytes - layout.header_bytes) / layout.record_bytes) {
    return make_error(EINVAL, "records={} exceeds the file size limit", layout.record_count);
  }
  return {};
}

std::string format_survey_layout(const SurveyLayout& layout) {
  return fmt::format(
      "record_size={} header_size={} writers={}{}", layout.record_bytes, layout.header_bytes,
      layout.writer_count,
      layout.record_count > 0 ? fmt::format(" records={}", layout.record_count) : "");
}

Result<SurveyLayout> parse_survey_layout(std::string_view value) {
  auto layout = parse_pairs(value);
  if (layout) return layout;
  return make_error(EINVAL, "{} is invalid: {}", kSurveyAttributeName, layout.error().message);
}

}  // namespace seamfs
