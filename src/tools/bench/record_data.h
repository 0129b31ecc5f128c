#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

// The contents of a survey file: pseudorandom bytes that depend on the file's key and the offset.
// The first 16 bytes of a record also encode its stamp, with a check value.

namespace seamfs::bench {

struct RecordStamp {
  uint64_t write_time_ns = 0;  // Since 1970.
  bool is_last = false;        // Of its writer.
};

struct Verification {
  uint64_t missing_bytes = 0;  // Differ and are zero, as in a hole.
  uint64_t corrupt_bytes = 0;  // Differ and are not zero.
  std::optional<RecordStamp> stamp;

  [[nodiscard]] uint64_t get_wrong_bytes() const { return missing_bytes + corrupt_bytes; }
};

// The finalizer of SplitMix64.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

void generate_bytes(uint64_t key, uint64_t offset, std::span<std::byte> output);
Verification verify_bytes(uint64_t key, uint64_t offset, std::span<const std::byte> bytes);

// Adds `stamp` to the output of generate_bytes(), which must have 16 bytes or more.
void apply_stamp(RecordStamp stamp, std::span<std::byte> record);
Verification verify_record(uint64_t key, uint64_t offset, std::span<const std::byte> record);

}  // namespace seamfs::bench
