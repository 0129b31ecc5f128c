#include "tools/copy/transfer/recent_changes.h"

#include "shared/common/interruptible_sleep.h"
#include "tools/copy/transfer/parallel.h"
#include "tools/copy/transfer/source_directory.h"

namespace seamfs::copy {
namespace {

constexpr std::chrono::seconds kListingInterval{1};

void add_changed_files(const ListedDirectory& directory, std::vector<FileTask>& tasks) {
  auto listing = list_entries(directory.source, !directory.source.store->is_cluster());
  if (!listing) return;
  for (const auto& [name, attributes] : listing->entries) {
    const std::string& stamp = listing->entry_stamps[name];
    const auto old = directory.entry_stamps.find(name);
    // An escaped name may have the key of another.
    if (!S_ISREG(attributes.mode) || !attributes.link_group.empty() ||
        directory.destination.store->get_stored_name(name) != name ||
        (old != directory.entry_stamps.end() && old->second == stamp)) {
      continue;
    }
    FileTask& task = tasks.emplace_back();
    task.source = directory.source.get_child(name);
    task.destination = directory.destination.get_child(name);
    task.attributes = attributes;
    task.listed_stamp = stamp;
    task.needs_manifest = listing->recorded_names.contains(name);
  }
}

}  // namespace

std::jthread start_copying_recent_changes(const std::vector<ListedDirectory>& directories,
                                          FileStates& states, Context& context) {
  return std::jthread([&](const std::stop_token& stop) {
    while (sleep_unless_stopped(stop, kListingInterval)) {
      std::vector<FileTask> tasks;
      for (const ListedDirectory& directory : directories) {
        if (!stop.stop_requested()) add_changed_files(directory, tasks);
      }
      std::ignore = run_in_parallel(tasks.size(), context.options.job_count, [&](size_t index) {
        FileTask& task = tasks[index];
        if (stop.stop_requested()) return Status{};
        states.run_task(task, /*is_blocking=*/false, [&] { return follow_file(task, context); });
        return Status{};
      });
    }
  });
}

}  // namespace seamfs::copy
