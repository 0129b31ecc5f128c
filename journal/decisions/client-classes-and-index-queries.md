# The client's classes, and index queries that return their values

## Client

`Client` held the state of five jobs in two files of 984 lines. It is now the public interface over these classes:

| Class | Job |
|---|---|
| `HandleTable` | Handles, their sessions, and the files that they keep open |
| `WriteErrorTracker` | Which handles report a lost write, and which writes end the loss (P7) |
| `NamespaceClient` | Validating and sending namespace requests, after the earlier writes |
| `AttributeReader` | Combining the manager's inode with the servers' size |
| `Disconnector` | The steps of a disconnect (L12, S11) |

Exposing the classes to the mount and the libraries would remove the forwarding methods, but changes every caller. `Client` therefore keeps its methods,
and the operations that combine several classes: open, truncate and setting a modification time. The split adds about 260 lines, mostly headers.

## Index queries

Callers of `Store::can_query` copied results into output variables, which were meaningless after an index miss. `try_query` returns an optional value,
`run_query` passes the value to a callback once the rows are loaded, and `query_or_load` returns the value if it has one.

`can_query` and `load_index` remain for two kinds of callers. Some only load the rows that a later read or mutation needs. The collector's listings repeat their query
after the load, because only a run outside `can_query` is charged to the rate for fragmented chunks. `run_query` would have exempted them from it.

## Counters that stay

The reference searches, the measurement of files, the flushes before a size query and `sync_all_files` use `join_all`. Besides those in
[the router's entry](request-routing.md), `StripeTask`, `PageListing`, `StripeLocator`, `RepeatChecker`, the flusher's barriers, the batch read and the server's
read and size replies keep counters. They add operations while others run, end at the first result, or run for every record.

## Not done

Distinct ID types touch 3,516 lines in 658 files, and an `ErrorCode` about 1,000 lines in more than 260. Either needs a period without other changes.

## Evidence

The simulator's digests of seeds 1 to 40 are identical before and after, by default, with `--racks` and beyond the fault model. Time was not measured.
