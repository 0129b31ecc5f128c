#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

// Hooks for the simulator. They compile to nothing unless SEAMFS_TEST_HOOKS is defined.
//
// SEAMFS_RULE("L4") is true unless a test has disabled that safety rule, to show that the
// simulator detects its absence. SEAMFS_COVER("store.torn_tail") counts a rare path.

#ifdef SEAMFS_TEST_HOOKS

namespace seamfs::test_hooks {

inline thread_local std::string disabled_rule;
inline thread_local std::map<std::string_view, uint64_t> path_counts;

}  // namespace seamfs::test_hooks

#define SEAMFS_RULE(name) (::seamfs::test_hooks::disabled_rule != std::string_view(name))
#define SEAMFS_COVER(name) static_cast<void>(++::seamfs::test_hooks::path_counts[name])

#else

#define SEAMFS_RULE(name) true
#define SEAMFS_COVER(name) static_cast<void>(0)

#endif
