#include "tools/admin/stripe_report.h"

#include <fmt/format.h>

#include <algorithm>

#include "shared/cluster/fragment_slots.h"
#include "shared/cluster/stripe_set_loss.h"
#include "shared/common/escape.h"
#include "tools/admin/loss_report.h"

namespace seamfs {
namespace {

constexpr const char* kLossEffect =
    "Reads of the lost bytes fail with EIO. Write them again, or delete the affected files.";

struct RepairEstimate {
  // The remaining stripes are assumed to be as large as the repaired ones.
  void add_set(const wire::RepairProgress& progress) {
    if (progress.repaired_count() == 0 || progress.bytes_per_second() == 0) return;
    const auto rate = static_cast<double>(progress.bytes_per_second());
    const auto byte_count = static_cast<double>(progress.repaired_bytes());
    const double remaining = byte_count * static_cast<double>(progress.incomplete_count()) /
                             static_cast<double>(progress.repaired_count());
    written_bytes += byte_count;
    remaining_bytes += remaining;
    bytes_per_second += rate;
    remaining_seconds = std::max(remaining_seconds, remaining / rate);
  }

  [[nodiscard]] std::string format_sentence() const {
    if (bytes_per_second == 0) return {};
    const bool uses_minutes = remaining_seconds >= 120;
    return fmt::format(
        " Repair has written {:.0f} of about {:.0f} MB, at {:.1f} MB/s; about {:.0f} {} remain.",
        written_bytes / 1e6, (written_bytes + remaining_bytes) / 1e6, bytes_per_second / 1e6,
        uses_minutes ? remaining_seconds / 60 : remaining_seconds, uses_minutes ? "min" : "s");
  }

  double written_bytes = 0;
  double remaining_bytes = 0;
  double bytes_per_second = 0;
  double remaining_seconds = 0;  // Of the slowest set.
};

// Returns the most fragments of one stripe on the set's disks that are down, replaced or outdated.
size_t count_missing_slots(const wire::ClusterStatus& status, const wire::DegradedStripeSet& set) {
  const auto& sets = status.map().stripe_sets();
  const auto entry = std::ranges::find(sets, set.progress().set(), &wire::StripeSet::id);
  FragmentSlots slots(entry != sets.end() ? *entry : wire::StripeSet::default_instance());
  for (const wire::Target& target : status.map().targets()) {
    if (std::ranges::count(set.disks(), target.id(), &wire::WaitingGroup::Disk::target) > 0) {
      slots.add_target(target);
    }
  }
  return slots.get_count();
}

void report_loss(const wire::ClusterStatus& status, const wire::DegradedStripeSet& set,
                 Health& health) {
  for (const auto& disk : set.disks()) {
    health.problems.push_back(
        fmt::format("{} Stripe set: {}.", describe_disk(status, disk), set.progress().set()));
  }
  health.problems.push_back(fmt::format(
      "In stripe set {}, {} stripes have too few intact fragments{}. Mount the missing disks, "
      "replace old copies of disks by the current ones, and restart their servers. Only if these "
      "disks are lost for good, run `seamfs accept-loss ADMIN_FILE`, which LOSES SAVED DATA: {}",
      set.progress().set(), set.progress().lost().stripe_count(),
      set.may_have_unlisted_loss() ? ", and others may have none" : "", kLossEffect));
}

}  // namespace

void assess_stripes(const wire::ClusterStatus& status, Health& health) {
  size_t unfinished_set_count = 0;
  uint64_t repaired_count = 0;
  RepairEstimate estimate;
  std::string cause;
  for (const wire::DegradedStripeSet& set : status.degraded_stripe_sets()) {
    const wire::RepairProgress& progress = set.progress();
    health.is_fully_replicated = false;
    health.incomplete_stripe_count += progress.incomplete_count();
    if (set.has_loss()) {
      health.lost_stripe_count += progress.lost().stripe_count();
      report_loss(status, set, health);
      if (progress.is_complete()) continue;
    }
    ++unfinished_set_count;
    repaired_count += progress.repaired_count();
    estimate.add_set(progress);
    if (!set.has_loss() && count_missing_slots(status, set) > kAcknowledgedParityCount) {
      health.problems.push_back(
          fmt::format("Stripe set {} lacks disks with more than {} fragments of a stripe. Stripes "
                      "that were written in "
                      "the seconds before may be unreadable without them, so keep these disks.",
                      progress.set(), kAcknowledgedParityCount));
    }
    if (progress.awaits_absent_disk()) {
      health.problems.push_back(fmt::format(
          "Stripe set {} has too few failure domains, and its stripes cannot be rewritten while a "
          "missing disk may have newer data. Return that disk or add a server. If it is lost for "
          "good, run `seamfs accept-loss ADMIN_FILE`.",
          progress.set()));
    }
    if (!progress.last_error().empty()) {
      cause = fmt::format(" The last repair error was {}.", quote_bytes(progress.last_error()));
    }
  }
  if (unfinished_set_count > 0) {
    health.problems.push_back(fmt::format(
        "{} of {} stripe sets may lack fragments; {} stripes are known to await repair, and {} "
        "have been repaired.{} Do not stop another server.{}",
        unfinished_set_count, status.map().stripe_sets_size(), health.incomplete_stripe_count,
        repaired_count, estimate.format_sentence(), cause));
  }
  const auto unscrubbed_count =
      std::ranges::count_if(status.map().stripe_sets(), [&](const wire::StripeSet& set) {
        const uint64_t generation = status.map().scrub_generation();
        return generation > 0 &&
               (set.scrub().generation() < generation || !set.scrub().is_finished());
      });
  if (unscrubbed_count > 0) {
    health.notes.push_back(
        fmt::format("The scrub has yet to verify the parity of {} of {} stripe sets. It waits "
                    "while a set has a disk that is down or under repair.",
                    unscrubbed_count, status.map().stripe_sets_size()));
  }
  uint64_t accepted_count = 0;
  for (const wire::StripeSet& set : status.map().stripe_sets()) {
    accepted_count += set.accepted_loss().stripe_count();
  }
  if (accepted_count > 0) {
    health.has_accepted_stripe_loss = true;
    health.notes.push_back(
        fmt::format("The loss of {} stripes was accepted. {}", accepted_count, kLossEffect));
  }
}

std::string describe_accepted_loss(const wire::DegradedStripeSet& set) {
  const wire::RepairProgress& progress = set.progress();
  if (!progress.is_complete()) {
    return fmt::format(
        "Stripe set {} is still being repaired. Repeat this command when `seamfs status` shows no "
        "stripes that await repair.",
        progress.set());
  }
  return fmt::format("Stripe set {} continues without {}{} stripes. {}", progress.set(),
                     set.may_have_unlisted_loss() ? "at least " : "",
                     progress.lost().stripe_count(), kLossEffect);
}

}  // namespace seamfs
