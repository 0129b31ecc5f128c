// The C API: the layout of a survey.
#include "client/api/c_objects.h"
#include "shared/common/survey_layout.h"
#include "shared/protocol/extended_attributes.h"

using namespace seamfs;

int seamfs_get_survey_layout(seamfs_file* file, seamfs_survey_layout* layout) {
  return run_c_call({file, layout}, [&]() -> Status {
    BlockingClient& client = *file->owner->client;
    InodeId id = 0;
    client.run_exclusive([&](Client& locked) { id = locked.get_handle_inode(file->handle); });
    if (id == 0) return make_error(EBADF, "handle {} is not open", file->handle);
    const auto inode = client.call(&Client::get_inode, id);
    SEAMFS_RETURN_IF_ERROR(inode);
    const std::string* value = find_extended_attribute(*inode, kSurveyAttributeName);
    if (value == nullptr) return make_error(ENODATA, "inode={} has no survey layout", id);
    const auto stored = parse_survey_layout(*value);
    SEAMFS_RETURN_IF_ERROR(stored);
    *layout = {.record_size = stored->record_bytes,
               .header_size = stored->header_bytes,
               .writer_count = stored->writer_count,
               .record_count = stored->record_count};
    return {};
  });
}
