#pragma once

#include <gtest/gtest-spi.h>

// Marks the assertion of an open issue of docs/known-issues.md, and fails once `condition` is true.
// A fix replaces it with EXPECT_TRUE.
#define EXPECT_KNOWN_FAILURE(condition)                                     \
  do {                                                                      \
    const bool is_issue_fixed = static_cast<bool>(condition);               \
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_issue_fixed), "is_issue_fixed"); \
  } while (false)
