#include "server/service/load_tester.h"

#include <algorithm>
#include <cmath>

#include "shared/common/test_hooks.h"

namespace seamfs::server {
namespace {

using namespace std::chrono_literals;

// The targets of a server are demoted together, so they test their shared link together.
constexpr Duration kTestInterval = 5s;
constexpr Duration kTestDuration = 2s;
// A test fails as soon as it is this far behind its rate.
constexpr Duration kMaxBacklog = 300ms;
// The rates may date from a burst that the target cannot repeat.
constexpr Duration kRateHalfLife = 2h;
constexpr uint64_t kMaxWriteBytes = 16 * kMiB;
constexpr uint64_t kMaxTestFileBytes = 32 * kMiB;
constexpr uint64_t kIdleFileBytes = 1;

uint64_t get_due_bytes(double bytes_per_second, Duration elapsed) {
  return static_cast<uint64_t>(bytes_per_second *
                               (std::clamp(elapsed, Duration::zero(), kTestDuration) / 1.0s));
}

}  // namespace

void LoadTester::advance_test(const wire::Target& target) {
  const TimePoint now = runtime_.get_time();
  if (!target.is_slow()) {
    demotion_time_.reset();
    test_.reset();
    passed_count_ = 0;
  } else if (!demotion_time_) {
    demotion_time_ = now;
    next_start_time_ = now + kTestInterval;
  } else if (now >= next_start_time_) {
    next_start_time_ = now + kTestInterval - (now - *demotion_time_) % kTestInterval;
    if (!is_writing_ && !test_) start_test(target.slowness(), now - *demotion_time_);
  }
  if (test_) {
    const Duration elapsed = now - test_->start_time;
    test_->sent_bytes += prober_.send_test_load(
        get_due_bytes(test_->network_bytes_per_second, elapsed) - test_->sent_bytes);
    if (test_->written_bytes < get_due_bytes(test_->disk_bytes_per_second, elapsed - kMaxBacklog) ||
        prober_.get_returned_test_bytes() <
            get_due_bytes(test_->network_bytes_per_second, elapsed - kMaxBacklog)) {
      SEAMFS_COVER("server.load_test_failed");
      passed_count_ = 0;
      test_.reset();
    } else if (elapsed >= kTestDuration + kMaxBacklog) {
      ++passed_count_;
      test_.reset();
    }
  }
  write_due_bytes();
}

void LoadTester::start_test(const wire::Slowness& slowness, Duration slow_duration) {
  const double scale = std::exp2(-1.0 * slow_duration / kRateHalfLife);
  test_ = Test{.start_time = runtime_.get_time(),
               .disk_bytes_per_second = scale * slowness.test_disk_bytes_per_second(),
               .network_bytes_per_second = scale * slowness.test_network_bytes_per_second()};
  prober_.reset_test_load();
}

void LoadTester::write_due_bytes() {
  if (is_writing_) return;
  if (!test_) {
    if (file_bytes_ > kIdleFileBytes) write_test_file(kIdleFileBytes);
    return;
  }
  const uint64_t due_bytes =
      get_due_bytes(test_->disk_bytes_per_second, runtime_.get_time() - test_->start_time);
  if (due_bytes > test_->written_bytes) {
    write_test_file(std::min(due_bytes - test_->written_bytes, kMaxWriteBytes));
  }
}

void LoadTester::write_test_file(uint64_t byte_count) {
  if (!test_ || file_bytes_ + byte_count > kMaxTestFileBytes) file_bytes_ = 0;
  MetadataFiles::Write write{.name = "load-test", .offset = file_bytes_};
  const Buffer& payload = get_test_payload();
  write.bytes.reserve(byte_count);
  while (write.bytes.size() < byte_count) {
    write.bytes.append(reinterpret_cast<const char*>(payload.data()),
                       std::min<uint64_t>(payload.size(), byte_count - write.bytes.size()));
  }
  file_bytes_ += byte_count;
  is_writing_ = true;
  files_.write_file(std::move(write), [this, byte_count](const Status& status) {
    is_writing_ = false;
    if (!test_) return;
    if (status) {
      test_->written_bytes += byte_count;
      if (byte_count == kMaxWriteBytes) write_due_bytes();
    } else {
      passed_count_ = 0;
      test_.reset();
    }
  });
}

}  // namespace seamfs::server
