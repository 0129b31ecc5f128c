# Recognizing an old etcd state after the cluster has resumed

The manager compared a server's revision only with its current one. If the only server that had seen a
lost revision reported late, the manager had often counted past it, and accepted the server.

| Option | Verdict |
|---|---|
| Wait for every server at a cold start | One dead server would keep the cluster down |
| Compare terms | A state that is restored reuses terms as it reuses revisions |
| Skip a fixed number of revisions | The lost history may have skipped the same ones |
| Skip a random number, and record the range in the head | Chosen. Servers store nothing new |

A lost revision is missed only if both histories skipped into the same range, with a probability of about
their length divided by 2³⁶, or after 16 further cold starts.

After a skip, a lost file's creation revision is no longer above the manager's. So grants carry the skipped
ranges, and a server refuses such a file with `ESTALE`.

A client could also state any creation revision, which a server persisted and the manager could never reach.
A bound of 100,000 ahead of the manager only made that rarer. Asking the manager before the first write would
stop a new file when the managers fail. So the manager signs each creation revision, and servers persist only
signed ones. They compute the HMAC only for a revision that is newer than any they have seen.
