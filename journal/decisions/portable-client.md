# One client for every distribution

The packages of 38d0f23 needed Debian 12's exact libraries: the program loaded 26, and the Debian package did not install on Debian 13.

| Option | Result |
|---|---|
| Ship the shared libraries with an RPATH | Not built. It keeps Debian 12's glibc as the minimum, and loads our OpenSSL and protobuf into the application's process |
| A fully static program | Not built. It loses the host's name service modules, and does nothing for the library |
| Compile everything with an old toolchain | Not built. No object file would be shared with the release build |
| Debian's archives alone | Failed. spdlog, fmt, ISA-L, prometheus-cpp and civetweb have none. Those of protobuf and Abseil have `R_X86_64_TPOFF32` relocations, which no shared library admits. xxhash's lacks the dispatch by CPU, and curl's needs Kerberos |
| The same object files, another link | Chosen |

`packaging/build-archives.sh` builds those nine from Debian's source packages, so they match the installed headers. That took 7.1 core-minutes
with an empty compiler cache and 0.9 with a full one. `packaging/link_statically.py` replaces each shared library of a link command.

Linking against conda-forge's glibc 2.28 instead of the host's 2.36 costs the small functions of `packaging/glibc_compatibility.c`, and
gains RHEL 8 and 9. A newer symbol fails the link. The server stays at 2.36, because it starts etcd with `posix_spawn_file_actions_addclosefrom_np`.
`libgcc_s` stays shared: glibc loads it for `pthread_cancel`, and two unwinders in a process must not mix.

By hand, the server's package installed in a debootstrap of Debian 13.8, and served a survey with its etcd 3.5.16. The RPM was only unpacked,
never installed by `dnf`, and no older kernel was tried.

What failed:

- OpenSSL and ISA-L both define `gf_mul`. OpenSSL's is renamed. No other strong symbol was in two archives.
- A curl without HTTP/2 linked, and then no manager could reach etcd's gRPC service.

The fsspec driver raises `ConnectionError` for a missing cluster file. zarr takes `FileNotFoundError` for a missing chunk, and would return fill values.
