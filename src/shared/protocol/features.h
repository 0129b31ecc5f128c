#pragma once

#include <cstdint>

namespace seamfs {

// Each bit is an addition to protocol version 2 that a node may use only if its peer has it too.
// A bit keeps its meaning forever. docs/internals/transport.md says how to add one.
using FeatureSet = uint64_t;

// The messages and stored formats of release 0.3.0, those of 0.4.0, and those of its successor.
inline constexpr FeatureSet kFormat3Feature = 1;
inline constexpr FeatureSet kFormat4Feature = 2;
inline constexpr FeatureSet kFormat5Feature = 4;

inline constexpr FeatureSet kSupportedFeatures =
    kFormat3Feature | kFormat4Feature | kFormat5Feature;
inline constexpr FeatureSet kRequiredFeatures = kFormat3Feature | kFormat4Feature | kFormat5Feature;

// What a node states in its greeting.
struct FeatureOffer {
  FeatureSet supported = kSupportedFeatures;
  FeatureSet required = kRequiredFeatures;  // A peer that lacks one of these is refused.
};

}  // namespace seamfs
