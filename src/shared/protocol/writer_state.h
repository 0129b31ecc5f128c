#pragma once

#include <string>

#include "shared/protocol/control.pb.h"

namespace seamfs {

constexpr bool is_stalled(wire::WriterStatus::State state) {
  return state != wire::WriterStatus::WRITING && state != wire::WriterStatus::CLOSED;
}

// Returns the enumerator's name in lower case.
inline std::string get_state_name(wire::WriterStatus::State state) {
  std::string name = wire::WriterStatus::State_Name(state);
  for (char& character : name) character = static_cast<char>(character - 'A' + 'a');
  return name;
}

// Explains a stalled state.
constexpr const char* describe_state(wire::WriterStatus::State state) {
  if (state == wire::WriterStatus::DEAD) return "its process or machine is silent";
  if (state == wire::WriterStatus::STOPPED) return "it closed the file before its last record";
  return "it runs, but writes little or nothing";
}

}  // namespace seamfs
