#pragma once

#include <string_view>

namespace seamfs {

#ifdef SEAMFS_TEST_HOOKS
// Lets a test delay a reply. If the directory $SEAMFS_HOLD_DIRECTORY has the file `name`, renames
// it to `name`.held and waits until the test has deleted that.
void wait_at_hold_point(std::string_view name);
#else
inline void wait_at_hold_point(std::string_view /*name*/) {}
#endif

}  // namespace seamfs
