# CPU for each saved byte in 0.4.0

## Profile

12dbbc6, 16 servers on tmpfs, 100 writers and 10 readers, 4 GB, on eight cores of a busy machine. Handshakes are left out. The rows overlap a little.

| Share of the samples, % | Servers | Clients |
|---|---|---|
| Page faults, mostly of buffers that fill caches for the first time | 31 | 16 |
| `sendmsg`, `recvmsg`, `epoll_wait` | 18 | 20 |
| Handlers of messages | 13 | 9 |
| File writes | 5 | |
| Encryption | 2 | 6 |
| Parity | | 4 |

Page faults end once the caches are full, and are unusually slow on this guest. The rest is flat: no function of ours has 1% by itself.

GFNI computes the parity of 11 + 3 fragments in 0.031 core-seconds per GB, against 0.041 to 0.044 with ISA-L, in three alternating runs of 1,000 stripes. That is under 1% of a survey's CPU time.
