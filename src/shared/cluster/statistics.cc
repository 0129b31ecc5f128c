#include "shared/cluster/statistics.h"

namespace seamfs {

void add_target_statistics(const wire::TargetStatistics& target, bool is_running,
                           wire::TargetStatistics& total) {
  const auto* descriptor = wire::TargetStatistics::GetDescriptor();
  const auto* reflection = wire::TargetStatistics::GetReflection();
  for (int index = 0; index < descriptor->field_count(); ++index) {
    const auto* field = descriptor->field(index);
    if (!is_running && !field->name().ends_with("_total")) continue;
    reflection->SetUInt64(
        &total, field, reflection->GetUInt64(total, field) + reflection->GetUInt64(target, field));
  }
}

}  // namespace seamfs
