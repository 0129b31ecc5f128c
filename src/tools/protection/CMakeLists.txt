seamfs_add_library(seamfs_protection seamfs_api seamfs_command absl::time)
