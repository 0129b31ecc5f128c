#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <expected>
#include <functional>
#include <string>
#include <string_view>
#include <utility>

namespace seamfs {

// A failure of input, network or disk.
struct Error {
  int code = EIO;       // A positive errno value. Corrupt data is EBADMSG.
  std::string message;  // One line that names the cause and its values.
};

template <typename T>
using Result = std::expected<T, Error>;
using Status = Result<void>;

using Task = std::move_only_function<void()>;

// Receives the result of an asynchronous operation, at most once.
template <typename T>
using Callback = std::move_only_function<void(Result<T>)>;

template <typename... Arguments>
[[nodiscard]] std::unexpected<Error> make_error(int code, fmt::format_string<Arguments...> format,
                                                Arguments&&... arguments) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

[[noreturn]] void abort_on_failed_check(const char* file, int line, std::string_view condition,
                                        std::string_view details = {});

}  // namespace seamfs

// Checks an invariant in every build. Optional arguments are a format string and its values.
// Invalid input from a peer is an Error, never a failed check.
#define SEAMFS_CHECK(condition, ...)                                                      \
  do {                                                                                    \
    if (!(condition)) [[unlikely]] {                                                      \
      ::seamfs::abort_on_failed_check(__FILE__, __LINE__,                                 \
                                      #condition __VA_OPT__(, fmt::format(__VA_ARGS__))); \
    }                                                                                     \
  } while (false)

// Returns the error of a Result or Status from the enclosing function.
#define SEAMFS_RETURN_IF_ERROR(expression)                                    \
  do {                                                                        \
    if (auto&& checked_result = (expression); !checked_result) [[unlikely]] { \
      return std::unexpected(checked_result.error());                         \
    }                                                                         \
  } while (false)
