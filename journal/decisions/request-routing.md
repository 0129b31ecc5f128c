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
