#pragma once

#include <spdlog/sinks/stdout_sinks.h>

#include "shared/common/escape.h"

namespace seamfs {

// Writes each message to standard error as one line of printable UTF-8.
class EscapingLogSink : public spdlog::sinks::stderr_sink_mt {
 public:
  void log(const spdlog::details::log_msg& message) override {
    const std::string text = escape_message({message.payload.data(), message.payload.size()});
    spdlog::details::log_msg escaped_message = message;
    escaped_message.payload = text;
    spdlog::sinks::stderr_sink_mt::log(escaped_message);
  }
};

}  // namespace seamfs
