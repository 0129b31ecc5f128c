#include "server/store/index/index_table.h"

#include <array>
#include <bit>
#include <cstring>

namespace seamfs::store {

using KeyNumbers = std::array<uint64_t, 2>;

std::string encode_row_key(TableTag tag, RowKey key) {
  const KeyNumbers numbers{std::byteswap(key.primary), std::byteswap(key.secondary)};
  std::string encoded(1 + sizeof(numbers), static_cast<char>(tag));
  std::memcpy(&encoded[1], numbers.data(), sizeof(numbers));
  return encoded;
}

RowKey decode_row_key(std::string_view encoded) {
  KeyNumbers numbers{};
  SEAMFS_CHECK(encoded.size() == 1 + sizeof(numbers), "key_size={}", encoded.size());
  std::memcpy(numbers.data(), &encoded[1], sizeof(numbers));
  return {std::byteswap(numbers[0]), std::byteswap(numbers[1])};
}

}  // namespace seamfs::store
