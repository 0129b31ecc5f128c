# The uneven fleet and 2,000 writers on an idle machine

cb35149c against 38d0f23, alternately, on an idle 32-vCPU AMD EPYC guest with the disks on tmpfs.

## `bench/uneven_fleet.py`

20 servers, of which four are stopped for most of the time, fill up under a survey of 125 MB/s. The aims were no resync, a spread of fill under 20%, the paced rate until 5% are free,
and an fsync p99 of at most 160 ms, three times in a row.

| | cb35149c | 38d0f23 |
|---|---|---|
| fsync p99, ms | **164**, 151, 155 | 260, 239, 214 |
| Longest fsync, ms | 202, 200, 211 | 339, 324, 310 |
| fsync p50, ms | **18, 16, 17** | 5, 4, 3 |
| Largest spread of fill, % | 11, 11, 10 | 61, 57, 62 |
| Resyncs | 0, 0, 0 | 264, 103, 104 |
| Status said Unavailable, of 150 polls | 0, 0, 0 | 8, 2, 4 |
| Rebuilt or moved MB | 91, 155, 98 | 1,446, 1,633, 1,639 |
| Worst 10 s, as a share of the pace | 0.98, 0.98, 0.98 | 0.98, 0.99, 0.99 |

The first run missed the p99 by 4 ms, so the script passed twice and not three times. The median is four times as long as before. That is the expected price of even fill:
0.3.0 avoided the slow servers, and now most stripes include some of them. A stopped primary sets the tail, since a commit cannot pass it.

## `bench/reconnect_storm.py --writers 2000`

One run of cb35149c, with 12 servers of two disks. It passed.

| Event | Full rate again after, s | Longest save, s | Sockets opened |
|---|---|---|---|
| Common start | 7.7 until every first record was saved | | 40,148 |
| One server restarts | 5, which is the first sample | 0.01 | 301 |
| The leading manager restarts | 5 | 0.05 | 9,542 |
| All nodes restart | 10 | 9.85 | 39,252 |

The start took 174 core-seconds, mostly for TLS handshakes, so the aim of 5 s for 4,000 writers is out of reach on 32 cores.
