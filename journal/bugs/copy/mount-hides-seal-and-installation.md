# `copy` and `verify` saw neither seals nor installations through a mount

- **Found by** testers (models). The source's lost seal was found by a model that read the code.
- **Symptom.** A copy into a mount exited with 0 without its seal and protections, and `verify` accepted it. A copy from a mount lost them too.
  A file of another cluster at the same mount point overwrote a copy if it had the same inode number.
- **Cause.** A mount counted as a local file system, which has no protections, and whose birth times distinguish files. FUSE reports none.
- **Fix.** The mount answers the unlisted attribute `system.seamfs.inode` with the installation's ID and the inode's protections. They are part of the status and identity of its files.
  A mount cannot set a protection, so a copy that lacks one stays unfinished until it is repeated with `CLUSTER_FILE:PATH`, which sends no bytes again.
- **Rejected.** Refusing mounts: copies of unprotected files through them are right. The layout's signature as the identity: the kernel checks no permission for `system.` attributes.
- **Limit.** An identity that 0.4.0 has recorded has no installation, so the first run after the upgrade still trusts the path and the inode number.
- **Tests.** The seven tests of `test_copy_recovery.py` that name a mount or another cluster. They replace `test_equal_inode_number_in_another_mount`, which used a second mount in place of a second cluster.
- **Cost.** One more `getxattr` for each status of a local file.
