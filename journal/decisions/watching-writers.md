# How a stalled writer is found

A killed writer left `seamfs status` Healthy, and `holes` listed every writer of a running survey as behind, by slot. The manager may
see no message for each record or fsync, and the cost of watching may not grow with the file.

| Source of progress | Result |
|---|---|
| Scan the index, as `holes` does | Grows with the file. Following only its end still lists a million records a second at the target rate |
| Look up each slot's last record every second | 1,000 lookups or more a second on the primaries. Status and the alert would need a watcher that runs, and a layout |
| Each handle's write count, highest run and stride, in the renewal that its session sends anyway | Chosen. No new message, and no layout |
| Bisection of the index for slots without a healthy report | Chosen in addition. It finds writers that the manager has forgotten or never heard of, and the exact last record |

The first two were estimated and not built.

| Rule for "behind" | Result |
|---|---|
| A distance in records | Names writers that drift or start late |
| Seconds without a write | Names all writers in a pause, and those of a survey with a shot every 10 s |
| Seconds in which other writers, beyond its next record, have written | Chosen. Its own writes reduce the count, so a quarter of the mean rate suffices |

Closed writers stay in the divisor. Otherwise the last writers of a survey would add a harmonic sum, about 7 s among 1,000, to those that had just
closed. The close of a session carries a last report, without which a writer that finishes first looks one second short.

A first version named a writer that had closed early only once the others had passed it. In the run below, the program killed on a mount was the
fastest, and status said nothing for over 8 s. The report now has the planned end of the file.

## Measured

1,000 clients in 13 processes wrote one 4,000-byte record every 1 to 1.5 s each, to three servers. All ran on 4 cores of a machine with a load
average above 100, in a development build, on tmpfs. Five writers were killed, and `survey watch --json` named them after 2.9 to 3.8 s. It named
a program killed on a mount after 3.7 s. It named no other writer in 54 s, which included 20 s of uneven starts, and used 0.5 s of CPU.

100 writers paced to 50 MB/s on six servers, three times each without and with a watch, on the same cores: all runs saved 49.4 to 49.6 MB/s. The servers used 4.7 to 5.5 s
and 4.8 to 5.2 s of CPU in 5 s, and the manager got 142 to 146 requests a second in both cases. The unpaced rate and the cost of the reports in the renewals were not measured.

## Status

Messages are grouped by their text without numbers and quoted names, in the command. Kinds in the protocol would be exact, but every
producer, in the manager and in the command, would have to maintain one.

## Details of the design

These describe commit cb35149c.

### Stalled writers

Each renewal, and the close of a session, lists every written handle's write count, highest run and stride. From these the manager's `WriterTable` derives
the writer states, which only reports use. It is in memory; the record of a silent session keeps 16 of its handles for the next leader.
