# Servers verify a file's layout

**Problem.** Servers took the inode number and the group from the client. A library that added 1 to the inode number planted
100 bytes in the next file that anyone created. One with a wrong group count saved bytes where no reader looks. The manager
signed only the creation revision, which all files of one transaction share.

| Option | Why not, or cost |
|---|---|
| Ask the manager about each unknown inode | A manager message per file and server, and no first write while the manager is absent |
| Put every inode into the cluster map | The map grows with the namespace |
| Verify an HMAC in each request | An HMAC per record, under the runtime lock |
| Verify once and remember the layout (chosen) | About 20 bytes and one hash lookup per request |

The manager signs when it reads an inode, so inodes of format 1 need no migration, and a recovery may change the key.

The check runs when a group can serve, not when the request arrives, because a server learns the key from the manager's
first response. Lease reports are accepted before that and carry no layout. A false report can delay other clients, but
cannot store a byte: each flush is checked by itself. A speculative lease spans the chunks of all groups, so the lease
check alone would not have caught a flush to the wrong group.
