# Two sockets for each server, and reports only to used groups

With 600 clients and 24 disks, one server's restart cut the rate to 15% for as long as we watched. Three things fed each other. Every client
connected to every new primary, also of groups that it did not use. A probe that was unanswered for 3 s closed the socket, even during its
handshake. And clients reported such servers, which moved more primaries. A client also had up to two sockets for each disk.

## Sockets

| Option | Result |
|---|---|
| Keep a socket for each disk, and close idle ones sooner | A survey uses every disk all the time, so nothing is idle |
| One socket for each server, with priorities | A commit would still wait behind the fragments in the kernel's buffers (S8) |
| Two sockets, and stop reading one while any of its disks is overloaded | A hung disk would stop the others |
| Two sockets, with pause and resume commands | No cost without overload, but the memory bound would rest on the client's cooperation |
| Two sockets, with credits for each channel | Chosen. The window starts at 256 KiB and grows only while the disk keeps up, so thousands of paused channels hold little |

The thread that reads a shared socket must never wait for a disk's lock. With one disk that cannot delay another, so the disk's own thread reads
the socket as before. With several, further threads read, decrypt and verify, and post the frames.

A socket outlives its channels. Timeouts above the transport therefore repeat no handshake, and needed no redesign.

## Slow or unreachable

A timeout cannot tell an overloaded server from a broken path, and the right reactions are opposite. The peer's kernel can: it acknowledges
segments however busy the process is. `is_path_working` reads that from `TCP_INFO`.

## Reports

The manager lists a session's open files without their layouts, so a new primary cannot tell whether a listed file is in its group. It learns that
from the first request for the file, and awaits the session only from then. It asks the manager again meanwhile, because the client may have
closed the file and will then never report.

## Measurements

All are from tmpfs, a build with `-O1`, and a machine with a load average above 100. Each storm ran once.

| Case | Result |
|---|---|
| 600 clients, 12 servers of 2 disks on two cores: one server restarts | Full rate in the first 10 s after its return. The longest fsync took 4.9 s |
| The leading manager restarts | Full rate. The longest fsync took 1.6 s |
| All servers restart | Steady after two minutes. The longest fsync took 58 s, and 81 sessions were silent. The servers stayed at their two cores, and peers' reports marked disks down 20 more times. Not traced. With 300 writers on four cores it took 12.5 s |
| 4,000 writers start at once on 6 servers of 2 disks | All first records after 51 s, with 73,857 sockets and 482 core-seconds. Then they kept their rate, and the longest save took 0.11 s |
| 16 servers of 4 disks, a limit of 48 descriptors | Reads and writes succeed |
| 500 closed files on 72 disks | No socket to a server remains after 70 s |

A full handshake costs about 3 ms for both ends together, nearly all of it in OpenSSL 3.0. That bounds a common start. The gain of resumption was not measured by itself.

In a survey, the hand-off between threads was below the noise. These are the servers' core-seconds for each GB of a survey on six servers, with the allocation of
segments, alternating with the same build on a socket for each disk:

| Disks of each server | A socket for each disk | Shared sockets |
|---|---|---|
| 1 | 4.82, 4.18, 5.80 | 3.96, 5.13, 3.73 |
| 4 | 4.50, 6.61, 6.30 | 4.44, 6.20, 3.95 |

With fragments alone it shows. `core_scaling.py` loads one server with eight disks, and the hand-off costs it about a sixth more CPU. The rate
on 8 cores was lower in two of three pairs, which an idle machine must confirm or refute.

| Cores | A socket for each disk: core-s/GB; GB/s | Shared sockets: core-s/GB; GB/s |
|---|---|---|
| 2 | 1.88, 1.64, 1.73; 0.66, 0.98, 1.15 | 2.09, 2.41, 1.82; 0.97, 0.51, 1.16 |
| 8 | 1.36, 1.42, 1.57; 2.89, 4.13, 2.35 | 1.61, 1.63, 1.82; 1.90, 1.90, 2.40 |

A second comparison used one running server, and two load programs that differed only in the traffic class (tmpfs, `-O1`, four cores of a busy machine).
The CPU times were too noisy to give a factor, but shared sockets never had fewer context switches. The `seamfs-io` threads took 0.42 to 0.60 core-s/GB.

| | A socket for each disk | Shared sockets |
|---|---|---|
| Core-s/GB | 2.97, 3.91, 2.36, 2.09, 3.05 | 4.77, 2.97, 4.01, 3.03, 2.95 |
| Thousand context switches per GB | 12.7, 16.6, 12.6, 11.4, 13.0 | 21.9, 16.7, 19.8, 16.9, 17.0 |

## Wrong guess

A test with eight channels stalled, and looked like a lost credit. It had queued over 1 GiB, and that limit now holds for the socket as a whole.

## A regression that was mostly the benchmark's

One server with eight disks on two cores seemed to need a quarter more CPU than 0.3.0, and the hand-off was blamed. A profile showed 29% of its time in listings:
`fragment_load` stores one fragment of each stripe, so since early acknowledgement the servers tried to complete every one. With two parity fragments, which rules that out, the same
server took 1.4 core-seconds per GB instead of 3.1 to 3.8. The benchmark now omits the cost of reporting recent fragments.

The hand-off costs less with fewer reading threads, which each find more frames at a time. They are now limited to one for each core. tmpfs, two cores of a busy machine, alternately:

| Reading threads | Core-s/GB | Thousand context switches per GB |
|---|---|---|
| 8 | 1.70, 1.87, 2.19, 2.14 | 14.9, 14.9, 14.0, 15.0 |
| 2 | 1.65, 1.81, 1.80, 1.53 | 8.7, 9.5, 9.8, 7.5 |
| 1 | 1.75, 1.57, 1.80, 1.74 | 11.0, 11.7, 11.9, 9.2 |

Running a disk's handlers on the reading thread would remove the hand-off, but a handler that blocks on its disk would then stop the other disks (P10).

## Details of the design

These describe commit cb35149c.

### Shared sockets

A client has two sockets to each server: one for requests to primaries, and one for fragments, so that commits do not wait behind those (S8).
Each connection to a disk is a **channel** of such a socket. Between the frames travel 16-byte commands: `SFC` and the kind, the channel, a value and a CRC32C.

| Command | Meaning |
|---|---|
| 0, open | From the client. The value is the endpoint index. The server answers with an empty credit, or a close |
| 1, select | The following frames belong to this channel |
| 2, credit | The client may send that many more bytes. A frame may start while any credit is left |
| 3, close | Ends the channel |

A channel starts with 256 KiB of credit. Its window grows by what the disk's thread takes, up to 16 MiB, and returns to 256 KiB at a pause. A hung or
overloaded disk therefore stops only its own channels. Channels take turns, one frame each.

A replaced channel reuses the socket, also during a slow handshake. The socket itself is replaced if TCP gets no acknowledgement, or an
open is unanswered for 15 s. It closes 5 s after its last channel.

### Errors and limits

| Error | Cause |
|---|---|
| `ECONNREFUSED`, `EHOSTUNREACH` | Nothing listens; the host is unreachable or its name does not resolve |
| `EACCES` | A missing, expired or foreign certificate, or the wrong role |
| `EPROTO` | Another protocol or version, or a malformed frame or TLS record |
| `ECONNRESET`, `EPIPE` | The peer closed the connection |
| `ETIMEDOUT` | No handshake within 20 s, or no answer to TCP keepalive (after 120 s, every 20 s) |
| `EMSGSIZE`, `ENOBUFS` | This node tried to send an oversized frame, or has 1 GiB queued for the peer |

A listener runs at most 1,024 handshakes at once, on at most a quarter of the process's descriptors. At that limit it closes
one that has sent nothing for 1 s, or is 10 s old. It logs at most one refusal a second.
