#pragma once

#include <map>
#include <string>

#include "simulation/runtime/fabric.h"

namespace seamfs::simulation {

// Counts frames by the type of their header, and the items of a batch by their own types.
class MessageCounter {
 public:
  void count_message(const MessageView& message);
  // Prints the counts since the last call as a table, and resets them.
  void print_counts(Duration duration, uint64_t record_count);

 private:
  using Field = google::protobuf::FieldDescriptor;

  void count_items(const google::protobuf::Message& message);

  std::map<const Field*, uint64_t> counts_;
  uint64_t frame_count_ = 0;
  uint64_t header_bytes_ = 0;
  uint64_t manager_frame_count_ = 0;
  uint64_t manager_header_bytes_ = 0;
};

}  // namespace seamfs::simulation
