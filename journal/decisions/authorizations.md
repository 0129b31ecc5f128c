# Certificates are limited to directories by tokens

**Problem.** A certificate could write everything or nothing, and a read-only one read another customer's 0600 file. Calls name inodes
and not paths, layout signatures never expire, fragment reads checked nothing, and lease reports carry no layout. The options below were
compared by design only. One was built.

## Which files a certificate may use

| Option | Why not, or cost |
|---|---|
| The `project_id` of the quotas | A pass over the tree for each authorization, during which access is wrong. It would share the quotas' boundaries, which also refuse moves into a tree |
| Compare paths | A rename changes what an authorization means, and a trashed path may since name another directory |
| Walk the inode's ancestors at each call (chosen) | One cached record per level, for restricted certificates only. Deleted files store their ancestors, because their directories may be gone |

## How a server knows

| Option | Why not, or cost |
|---|---|
| Ask the manager | A message per file and server, and no first read while the manager is absent |
| Every file's directory in the map | The map grows with the namespace |
| Tokens that expire | Every request path needs a refresh, and writers stop during an outage of the managers |
| A token per file and certificate, under the certificate's own key (chosen) | 10 bytes and one hash lookup per request. No new message |

Tokens are also required in lease and lock reports, in fragment reads, and in declarations of open files. For declarations the manager
verifies the token instead of walking, because a cache miss would reorder the opens and closes of one connection.

## What follows from tokens that do not expire

- Only a new key withdraws them, and that ends the certificate's sessions. Doing so for a rename would let an operator who archives one line
  end a running acquisition. So a rename, link or restore that lowers any access fails with `EXDEV`.
- The first design gave a file the highest access of its names. A link and an unlink then move it out of a tree with its token
  still valid. With the lowest access, no removal of a name lowers it.
- A removed authorization keeps its record, and the manager keeps issuing tokens. A server that has not yet seen the removal
  would otherwise refuse a flush, and lose its bytes.
- A recovery from an older backup cannot trust a newer authorization: the old namespace may have other files in its directories.
  The disks' maps show that it exists, and it then gives no access.

## Cost

Four alternating pairs of surveys: 8 writers, 2 readers, 1.5 GB, 6 servers on tmpfs, all on 4 cores of a loaded machine, with `-O1`.
The ranges overlap, and the noise of about 20% hides any difference.

| | Servers' CPU seconds | Writers' CPU seconds | Requests to the manager, with heartbeats |
|---|---|---|---|
| No authorization | 8.97, 9.10, 7.92, 10.56 | 2.72, 2.86, 2.43, 3.44 | 349, 370, 315, 458 |
| Restricted certificate | 11.68, 8.43, 8.61, 7.76 | 3.77, 2.66, 2.52, 2.82 | 477, 352, 352, 310 |
