# Splitting the client's router

`Router` had four files, 48 methods and 28 fields. Connections, requests and stripe reads shared them, so the cancellation of a fetch was a
`shared_ptr` in the pending request that three files reset.

| Class | Job |
|---|---|
| `PrimaryLinks` | The route of each group, the connections, their probes, keepalives and lazy batches |
| `RequestRouter` | Pending requests: IDs, reports and resends, cancellation, the limit of reads, suspension |
| `ReferenceResolver` | Fetching the bytes of a response that names stripes, and deciding whether to repeat the read |

Two classes would have left the connections, the largest part, in the router. The other two call it through a listener each.

A fetch is identified by a counter in a flat hash map. A `CallbackScope` for each fetch would add an allocation to every stripe read.
A read now makes up to three lookups in that map, and a flush makes none. Time was not measured. The simulator's digests of 1,000 seeds, and of 500 beyond the fault model, are identical
before and after.

## Counters that stay

`join_all` allocates its state, a vector of results and a callback for each part, and it waits for all parts. Extent listings and the revokes of a
suspension use it. These keep their counters:

| Where | Why |
|---|---|
| `FileReader`, `SavedReads`, `StripeReader` | Every record passes them, and they merge replies in place |
| `SizeQueries`, the tail lease of `HoleCache` | They end at the first failure, and drop the other requests |
| A degraded read | It adds requests as replies arrive, and ends with the first valid result |

The weak pointers of `PrefetchCache` stay too: they carry an entry to its callback, and a scope for each entry would be one more allocation.

## Details of the design

These describe commit cb35149c.

### Failures

The client stays connected to the primaries of the groups of its open or locked files. It leaves a group 5 to 10 s after its last use, and two
round trips after its last release. It contacts other new primaries only if the manager is silent, or if it has 8,192 open files, because
they may then lack its list of files.
On a new lease epoch or connection it reports its
leases and locks for each affected group, resends the unanswered requests in order and ignores older
responses (L7, L8). Operations wait without limit while a group has no primary.

| Event | Reaction |
|---|---|
| Connection lost | Reconnect after 10 ms, doubling to 1 s, with jitter, or at once on a new lease epoch |
| No message for 2 s while a request is unanswered | Probe |
| No message for 4 s while a file is open | Probe. Above 20 servers, the delay is 0.2 s per server |
| Probe unanswered for 3 s, and no part of a frame has arrived | Replace the connection. The timeout grows to 12 s while that repeats, and is 12 s while the server's TCP acknowledges |
| Checksum mismatch in either direction | Send the request again, twice at most |
| No [renewal](session-limits.md#renewals) for a group (L6) | Writes and cached reads of its chunks wait. Flushes continue, since servers check them (L4) |
| No answer from a manager | Keepalives go to the servers, three times in each renewal interval. Nothing waits |
| The path to a server or manager is broken | [Go through another node](forwarding.md#broken-links) |
| Session was suspended | Drop leases and clean bytes, and [reclaim](session-suspension.md#reclaim) the unsaved ones |
| Session ended | Drop the cache and fail every current and later call on its handles with `EIO` |

### Connections

A client has one connection, a [channel](shared-sockets.md#shared-sockets), to each primary that it uses, and both sides send batches. A server
sends all responses that one event produces in one frame.

1. The first batch has a **hello** with the session and a generation. A higher generation closes the
   session's older connection and drops its waiting requests. Leases and locks stay (L8).
2. The first request for each group and lease epoch is a **report** of the leases and locks that
   the client holds there. It replaces the primary's record.
3. The client resends its unanswered requests.

A request names its group and lease epoch. The server holds it until its own map has that epoch,
and drops it if the epoch is outdated, because the client's next map makes it resend. Requests also
wait, in order, while the group recovers or its primary lacks a backup lease (R2).

| Input | Result |
|---|---|
| Invalid range, pattern, mode or extent list | `EINVAL` |
| Extent with a wrong checksum | `EBADMSG` |
| Flush outside the session's write leases | `ENOLCK` |
| Reference to a [closed](stripe-collection.md#collection) stripe | `ETIME` |
| Request with a layout that the manager did not sign, without its [band](columns.md#bands-and-columns), or for a chunk of another group | `EINVAL` |
| Request for a deleted file, also one that is waiting | `ESTALE` |
| Missing hello or report, second report, wrong payload size | Connection closed |
| Report that is invalid, or overlaps another session's lease or lock | Connection closed |
| Message of another role; manager or admin certificate | Connection closed |

None of these changes any data.

### Timeouts and limits

| | Value |
|---|---|
| Heartbeat to the manager, and a report on sessions if there is anything to report | Every 500 ms |
| Receipt of a callback, or a report | 10 s |
| Repetition of a callback that was received and is not complete | Every 5 s |
| Connection that has no hello, is refused, or waits for a newer map | Closed after 30 s |
| Queued requests and uncommitted flushes | 256 MiB per server, divided among its disks, and a quarter of a disk's share per connection, then the server stops reading from the senders |
| Read replies in progress or unsent | An equal share of 256 MiB, but 2 to 32 MiB per connection, then its reads wait |
| Unsent responses | 64 MiB per connection, then the server stops reading from it |
| Unanswered requests | 65,536 per connection, then `ENOBUFS` except for flushes |
| Lease windows | 131,072 per session and group, then `ENOBUFS`. Reads get no lease beyond half of that |
| Locks | 8,192 per session and group, then `ENOBUFS` for a request that raises the count |

The cost of a flush check or a conflict search is logarithmic in the file's lease count and linear in
the number of its strides. A lock operation is linear in the file's lock count.
