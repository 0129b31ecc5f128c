#include "simulation/scale/message_counter.h"

namespace seamfs::simulation {

void MessageCounter::count_message(const MessageView& message) {
  const size_t header_bytes = message.header.ByteSizeLong();
  ++frame_count_;
  header_bytes_ += header_bytes;
  if (message.header.has_manager_request() || message.header.has_manager_response()) {
    ++manager_frame_count_;
    manager_header_bytes_ += header_bytes;
  }
  count_items(message.header);
}

// Every message type names its variants in a oneof, and a batch lists such messages.
void MessageCounter::count_items(const google::protobuf::Message& message) {
  const auto& descriptor = *message.GetDescriptor();
  const auto& reflection = *message.GetReflection();
  if (descriptor.real_oneof_decl_count() > 0) {
    const Field* body = reflection.GetOneofFieldDescriptor(message, descriptor.oneof_decl(0));
    if (body == nullptr) return;
    ++counts_[body];
    if (body->message_type() != nullptr) count_items(reflection.GetMessage(message, body));
    return;
  }
  for (int index = 0; index < descriptor.field_count(); ++index) {
    const Field* field = descriptor.field(index);
    if (!field->is_repeated() || field->message_type() == nullptr ||
        field->message_type()->real_oneof_decl_count() == 0) {
      continue;
    }
    for (int item = 0; item < reflection.FieldSize(message, field); ++item) {
      count_items(reflection.GetRepeatedMessage(message, field, item));
    }
  }
}

void MessageCounter::print_counts(Duration duration, uint64_t record_count) {
  std::map<std::string, uint64_t> rows{{"all frames", frame_count_},
                                       {"all header bytes", header_bytes_},
                                       {"manager frames", manager_frame_count_},
                                       {"manager header bytes", manager_header_bytes_}};
  for (const auto& [field, count] : counts_) {
    rows[field->containing_type()->name() + "." + field->name()] = count;
  }
  const double seconds = std::chrono::duration<double>(duration).count();
  fmt::print("  {:<36}{:>12}{:>12}{:>12}\n", "", "total", "per second", "per record");
  for (const auto& [name, count] : rows) {
    const auto value = static_cast<double>(count);
    fmt::print("  {:<36}{:>12}{:>12.0f}{:>12}\n", name, count, value / seconds,
               record_count == 0 ? "" : fmt::format("{:.4f}", value / record_count));
  }
  *this = {};
}

}  // namespace seamfs::simulation
