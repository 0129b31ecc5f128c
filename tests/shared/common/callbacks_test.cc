#include "shared/common/callbacks.h"

#include <gtest/gtest.h>

#include <optional>

#include "shared/common/callback_scope.h"

namespace seamfs {
namespace {

TEST(CallbackScopeTest, DisablesFunctionsAfterCancellationAndDestruction) {
  int sum = 0;
  const auto add_value = [&sum](int value) { sum += value; };
  std::optional<CallbackScope> scope(std::in_place);
  auto first_function = scope->bind(add_value);
  first_function(1);
  scope->cancel_callbacks();
  auto second_function = scope->bind(add_value);
  first_function(10);
  second_function(100);
  scope.reset();
  second_function(1000);
  EXPECT_EQ(sum, 101);
}

TEST(JoinAllTest, FinishesAfterTheLastCallbackWithResultsInIndexOrder) {
  std::vector<Callback<int>> callbacks;
  std::optional<std::vector<Result<int>>> results;
  join_all<int>(
      3, [&](size_t, Callback<int> callback) { callbacks.push_back(std::move(callback)); },
      [&](std::vector<Result<int>> values) { results = std::move(values); });
  callbacks[2](7);
  callbacks[1](make_error(ENOSPC, "no space"));
  EXPECT_FALSE(results);
  callbacks[0](5);
  ASSERT_TRUE(results);
  EXPECT_EQ((*results)[0].value(), 5);
  EXPECT_EQ((*results)[2].value(), 7);
  EXPECT_EQ(get_first_error(*results).error().code, ENOSPC);
}

TEST(JoinAllTest, FinishesOnceWithSynchronousOrNoOperations) {
  for (const size_t count : {0, 2}) {
    std::vector<size_t> result_counts;
    join_all<void>(
        count, [](size_t, Callback<void> callback) { callback({}); },
        [&](const std::vector<Status>& results) { result_counts.push_back(results.size()); });
    EXPECT_EQ(result_counts, std::vector{count});
  }
}

}  // namespace
}  // namespace seamfs
