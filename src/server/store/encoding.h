#pragma once

#include <array>
#include <concepts>
#include <cstdint>
#include <optional>
#include <ranges>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>

// The encoding of log records and index rows. Integers, enumerations and booleans are LEB128
// varints. A string or sequence is its length followed by its elements. A struct is the members
// that its static tie_fields() returns, in order. An index row may also have a static
// get_extension(), which returns a last member that is encoded only if it is not the default.
// A struct with a static tie_reference() also has those members, if is_reference() is true.
// One with a static tie_prefix() begins with kPrefixMarker and those members, if has_prefix() is
// true. The marker is a value that its first member never has. A class with encode() and decode()
// has its own encoding.

namespace seamfs::store {

template <typename T>
concept Scalar = std::integral<T> || std::is_enum_v<T>;

// Maps differences of either sign, modulo 2^64, to small numbers.
constexpr uint64_t encode_zigzag(uint64_t difference) {
  return (difference << 1) ^ -(difference >> 63);
}
constexpr uint64_t decode_zigzag(uint64_t number) { return (number >> 1) ^ -(number & 1); }

// Collects encoded values. Its buffer spares each byte the string's capacity check.
class Encoder {
 public:
  void append_varint(uint64_t bits) {
    constexpr size_t kMaxVarintBytes = 10;
    if (size_ + kMaxVarintBytes > buffer_.size()) flush_buffer();
    size_t size = size_;
    for (; bits >= 0x80; bits >>= 7) buffer_[size++] = static_cast<char>(bits | 0x80);
    buffer_[size] = static_cast<char>(bits);
    size_ = size + 1;
  }
  void append_bytes(std::string_view bytes) {
    if (bytes.empty()) return;
    flush_buffer();
    output_ += bytes;
  }
  std::string take_output() {
    flush_buffer();
    return std::move(output_);
  }

 private:
  void flush_buffer() { output_.append(buffer_.data(), std::exchange(size_, 0)); }

  std::string output_;
  size_t size_ = 0;
  std::array<char, 4096> buffer_;
};

template <typename T>
void encode_value(const T& value, Encoder& output) {
  if constexpr (Scalar<T>) {
    output.append_varint(static_cast<uint64_t>(value));
  } else if constexpr (requires { value.encode(output); }) {
    value.encode(output);
  } else if constexpr (std::same_as<T, std::string>) {
    encode_value(value.size(), output);
    output.append_bytes(value);
  } else if constexpr (std::ranges::range<T>) {
    encode_value(value.size(), output);
    for (const auto& element : value) encode_value(element, output);
  } else {
    const auto encode_fields = [&](const auto&... fields) { (encode_value(fields, output), ...); };
    if constexpr (requires { T::tie_prefix(value); }) {
      if (value.has_prefix()) {
        encode_value(T::kPrefixMarker, output);
        std::apply(encode_fields, T::tie_prefix(value));
      }
    }
    std::apply(encode_fields, T::tie_fields(value));
    if constexpr (requires { T::tie_reference(value); }) {
      if (value.is_reference()) std::apply(encode_fields, T::tie_reference(value));
    }
    if constexpr (requires { T::get_extension(value); }) {
      const auto& extension = T::get_extension(value);
      if (extension != std::remove_cvref_t<decltype(extension)>{}) encode_value(extension, output);
    }
  }
}

template <typename T>
std::string encode_to_string(const T& value) {
  Encoder output;
  encode_value(value, output);
  return output.take_output();
}

// Consumes one value from the front of `input`. Returns false if `input` is malformed.
template <typename T>
[[nodiscard]] bool decode_value(std::string_view& input, T& value) {
  if constexpr (Scalar<T>) {
    uint64_t bits = 0;
    for (int shift = 0; shift < 64 && !input.empty(); shift += 7) {
      const auto byte = static_cast<uint8_t>(input.front());
      input.remove_prefix(1);
      bits |= uint64_t{byte & 0x7fU} << shift;
      if (byte >= 0x80) continue;
      value = static_cast<T>(bits);
      return static_cast<uint64_t>(value) == bits;
    }
    return false;
  } else if constexpr (requires { value.decode(input); }) {
    return value.decode(input);
  } else if constexpr (std::ranges::range<T>) {
    size_t size = 0;
    if (!decode_value(input, size) || size > input.size()) return false;
    if constexpr (std::same_as<T, std::string>) {
      value = input.substr(0, size);
      input.remove_prefix(size);
    } else {
      value.resize(size);
      for (auto& element : value) {
        if (!decode_value(input, element)) return false;
      }
    }
    return true;
  } else {
    const auto decode_fields = [&](auto&... fields) {
      return (decode_value(input, fields) && ...);
    };
    if constexpr (requires { T::tie_prefix(value); }) {
      uint64_t marker = 0;
      if (std::string_view rest = input; decode_value(rest, marker) && marker == T::kPrefixMarker) {
        input = rest;
        if (!std::apply(decode_fields, T::tie_prefix(value))) return false;
      }
    }
    const bool is_valid = std::apply(decode_fields, T::tie_fields(value));
    if constexpr (requires { T::tie_reference(value); }) {
      if (is_valid && value.is_reference())
        return std::apply(decode_fields, T::tie_reference(value));
    }
    if constexpr (requires { T::get_extension(value); }) {
      if (is_valid && !input.empty()) return decode_value(input, T::get_extension(value));
    }
    return is_valid;
  }
}

// Returns the value that `input` encodes, or nothing if `input` is malformed or longer.
template <typename T>
std::optional<T> decode_from_string(std::string_view input) {
  T value{};
  if (!decode_value(input, value) || !input.empty()) return std::nullopt;
  return value;
}

}  // namespace seamfs::store
