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

## Wrong guess

A test with eight channels stalled, and looked like a lost credit. It had queued over 1 GiB, and that limit now holds for the socket as a whole.
