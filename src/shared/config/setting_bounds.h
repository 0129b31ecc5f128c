#pragma once

#include "shared/config/settings_reader.h"

// The valid values of the settings that occur in more than one kind of file.
namespace seamfs::setting_bounds {

inline constexpr SettingsReader::Bounds kServerId{0, 65535};
inline constexpr SettingsReader::Bounds kGroupCount{1, 8192};
inline constexpr SettingsReader::Bounds kParityCount{2, 4};
inline constexpr SettingsReader::Bounds kSpareDomainCount{0, 4};
inline constexpr SettingsReader::Bounds kSpanMiB{1, 65536};
inline constexpr SettingsReader::Bounds kMinStripeKiB{1, 1024};
inline constexpr SettingsReader::Bounds kSessionTimeoutSeconds{2, 600};
inline constexpr SettingsReader::Bounds kSessionHardTimeoutSeconds{2, 86400};
inline constexpr SettingsReader::Bounds kReplacementTimeoutSeconds{1, 86400};
inline constexpr SettingsReader::Bounds kTrashRetentionSeconds{0, int64_t{100} * 366 * 86400};
inline constexpr int64_t kDefaultTrashRetentionSeconds = 86400;
inline constexpr SettingsReader::Bounds kRootReservePercent{0, 100};
inline constexpr SettingsReader::Bounds kMemoryMiB{128, 1 << 22};
inline constexpr SettingsReader::Bounds kCapacityMiB{256, int64_t{1} << 40};

}  // namespace seamfs::setting_bounds
