#include "client/fuse/kernel/kernel_size.h"

#include <gtest/gtest.h>

namespace seamfs {
namespace {

TEST(KernelSizeTest, LargerSizeRemainsUntilTheKernelHasAppliedASetattrReply) {
  KernelSize size;
  for (const uint64_t file_size : {7007, 4507}) {
    size.record_locked_request();
    size.start_query();
    size.finish_query(file_size);
    size.record_setattr_reply({}, file_size);
    EXPECT_EQ(size.take_snapshot().is_lowering_pending, file_size == 4507);
  }
  size.record_locked_request();
  EXPECT_FALSE(size.take_snapshot().is_lowering_pending);
}

}  // namespace
}  // namespace seamfs
