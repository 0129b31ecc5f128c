#include "tools/bench/record_data.h"

#include <algorithm>
#include <array>
#include <cstring>

// ThreadSanitizer cannot instrument the resolver of a cloned function.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)
#define SEAMFS_VECTORIZED [[gnu::target_clones("avx512f", "avx2", "default")]]
#else
#define SEAMFS_VECTORIZED
#endif

namespace seamfs::bench {
namespace {

constexpr size_t kBlockBytes = 2048;
constexpr size_t kPrefetchBytes = 2 * kBlockBytes;
constexpr size_t kCacheLineBytes = 64;
using Block = std::array<std::byte, kBlockBytes>;
using StampWords = std::array<uint64_t, 2>;

// Uses 32-bit words, which every vector instruction set can multiply.
SEAMFS_VECTORIZED void generate_block(uint64_t key, uint64_t block_index, std::byte* output) {
  const uint64_t block_key = mix_bits(key + block_index);
  auto counter = static_cast<uint32_t>(block_key);
  const auto multiplier = static_cast<uint32_t>(block_key >> 32) | 1;
  for (size_t offset = 0; offset < kBlockBytes; offset += sizeof(uint32_t)) {
    counter += 0x9e3779b9;
    uint32_t word = (counter ^ counter >> 15) * multiplier;
    word ^= word >> 16;
    std::memcpy(output + offset, &word, sizeof(word));
  }
}

// Calls `visit(position, size)` for each part of the range that lies in one block.
void visit_blocks(uint64_t offset, size_t size, const auto& visit) {
  for (size_t position = 0; position < size;) {
    const size_t part_size =
        std::min(size - position, kBlockBytes - (offset + position) % kBlockBytes);
    visit(position, part_size);
    position += part_size;
  }
}

StampWords combine_words(StampWords words, std::span<const std::byte> record) {
  StampWords stored{};
  std::memcpy(stored.data(), record.data(), sizeof(stored));
  return {words[0] ^ stored[0], words[1] ^ stored[1]};
}

uint64_t compute_check_value(uint64_t word) { return mix_bits(~word); }

}  // namespace

void generate_bytes(uint64_t key, uint64_t offset, std::span<std::byte> output) {
  visit_blocks(offset, output.size(), [&](size_t position, size_t size) {
    const uint64_t start = offset + position;
    if (size == kBlockBytes) return generate_block(key, start / kBlockBytes, &output[position]);
    alignas(64) Block block;
    generate_block(key, start / kBlockBytes, block.data());
    std::memcpy(&output[position], &block[start % kBlockBytes], size);
  });
}

Verification verify_bytes(uint64_t key, uint64_t offset, std::span<const std::byte> bytes) {
  Verification result;
  size_t prefetched_size = 0;
  visit_blocks(offset, bytes.size(), [&](size_t position, size_t size) {
    // The hardware prefetcher stops while the expected block is generated.
    const size_t prefetch_end = std::min(bytes.size(), position + size + kPrefetchBytes);
    for (; prefetched_size < prefetch_end; prefetched_size += kCacheLineBytes) {
      __builtin_prefetch(&bytes[prefetched_size]);
    }
    alignas(64) Block block;
    generate_block(key, (offset + position) / kBlockBytes, block.data());
    const std::byte* expected = &block[(offset + position) % kBlockBytes];
    const std::byte* actual = &bytes[position];
    if (std::memcmp(expected, actual, size) == 0) return;
    for (size_t index = 0; index < size; ++index) {
      if (actual[index] == expected[index]) continue;
      ++(actual[index] == std::byte{0} ? result.missing_bytes : result.corrupt_bytes);
    }
  });
  return result;
}

void apply_stamp(RecordStamp stamp, std::span<std::byte> record) {
  const uint64_t word = stamp.write_time_ns << 1 | static_cast<uint64_t>(stamp.is_last);
  const StampWords words = combine_words({word, compute_check_value(word)}, record);
  std::memcpy(record.data(), words.data(), sizeof(words));
}

Verification verify_record(uint64_t key, uint64_t offset, std::span<const std::byte> record) {
  constexpr size_t kStampBytes = sizeof(StampWords);
  Verification result = verify_bytes(key, offset + kStampBytes, record.subspan(kStampBytes));
  StampWords words{};
  generate_bytes(key, offset, std::as_writable_bytes(std::span(words)));
  words = combine_words(words, record);
  if (words[1] == compute_check_value(words[0])) {
    result.stamp = {.write_time_ns = words[0] >> 1, .is_last = (words[0] & 1) != 0};
  } else if (record[0] == std::byte{0} || record[kStampBytes - 1] == std::byte{0}) {
    result.missing_bytes += kStampBytes;
  } else {
    result.corrupt_bytes += kStampBytes;
  }
  return result;
}

}  // namespace seamfs::bench
