# Which tools work on mounts

A local cluster of six servers and five mounts, on two cores of a loaded machine. Each result was read through a mount that had not written it,
and compared byte for byte. segyio, h5py, zarr, SQLite, `cp`, `rsync` and `tar` are in `tests/cluster/test_applications.py`. zarr 3.4.1 with xarray
2026.9.0 also wrote and read an array on mounts and through fsspec. The rest needs large packages, so CI does not repeat it.

## MPI-IO and parallel HDF5

Open MPI 5.0.11, MPICH 5.0.2, HDF5 1.14.6 and h5py 3.16.0 came from conda-forge. Four ranks on two mounts interleaved 200 random records of 47,008 bytes.

| Method | Wrong bytes with either MPI |
|---|---|
| `Write_at`, `Write_ordered`, and a strided view with `Write`, `Write_all` and atomic mode | 0 |
| HDF5, contiguous: a strided selection, independent and collective, and one row for each call | 0 |
| HDF5, chunks of 8 records: independent and collective | 0 |

In a write-once directory, `Write_at` and `Write_all` passed with both, and the independent strided `Write` with Open MPI. With MPICH that one failed with
`EPERM` at the close. Its data sieving reads a range, fills in the rank's records and writes the whole range, with zeros for the others' holes.
It passed with `romio_ds_write disable` in `$ROMIO_HINTS`.

Four ranks on four mounts wrote 200 datasets with one record of each rank, with Open MPI, alternately:

| `meta_block_size` | Seconds |
|---|---|
| Default | 4.82, 4.97, 4.25 |
| 4 MiB | 4.37, 4.29, 3.24 |

## Samba and NFS-Ganesha

Debian's Samba 4.17.12 and Ganesha 4.3 ran in a network namespace with only a loopback interface. The kernel had no SMB or NFS client, so the clients were
`smbclient` and libnfs 4.0.0, which cache nothing. The advice on oplocks therefore follows from the design, and was not measured. Locks were not tested.

- Samba, with its defaults, stored, renamed, listed and deleted 50 MB. It returned the file rightly after another mount had overwritten and extended it.
- Ganesha read 50 MB with versions 3 and 4, and wrote it with version 3. With version 4, libnfs wrote 3 MB in calls of 2 KiB. It cannot encode larger ones, also for an export of ext4.
- With Ganesha's defaults, a second read of a file missed another mount's append. With `Attr_Expiration_Time = 0` and `Dir_Chunk = 0` it saw it.

## File handles

A FUSE file handle holds the inode number, which is the same on every mount and never reused. But `open_by_handle_at` failed with `ESTALE` unless the kernel had the
inode in its cache, because the mount did not offer `FUSE_CAP_EXPORT_SUPPORT`. It now does, and answers the lookups of `.` and `..` that this brings.
`tests/cluster/test_mount_file_handles.py` covers it.

A small NFSv3 client kept a file's and a directory's handle while Ganesha was killed and restarted:

| Restarted on | Before | After |
|---|---|---|
| The same mount, after `mount -o remount` had emptied its cache | `ESTALE` | Right bytes |
| Another mount at the same path | `ESTALE` | `ESTALE` |

The second case remains, because Ganesha's handles contain the device number: FUSE reports no file system ID. Neither `Filesystem_Id` nor `fsid_type = None` changed that part.

## Not tested

The kernel had no device mapper, so of the LUKS commands only `luksFormat` ran. `/dev/fuse` had mode 600, so another user's mount failed, with an error that names it.
