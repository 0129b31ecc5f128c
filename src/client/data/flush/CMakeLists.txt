# This library must not depend on seamfs_client, which knows file sizes (C2).
seamfs_add_library(seamfs_client_flush seamfs_client_routing)
