# Extended attributes and hard links

## Problem

pjdfstest passed 5,124 of 8,798 assertions on 38d0f23, and `rsync -aHX`, `cp -a` and tar failed. An inode's record had one name, and a
second one counted as damage. Any unlink put the file into the trash.

## Attributes

| Option | Result |
|---|---|
| A key for each attribute | Not built. Deletion, the backup and `recover` would each need a range operation, and `ls -l` a request for each file |
| Names in the inode, values in a second record | Not built. It permits 64 KiB, but adds a delete to the end of every file |
| All in the inode, at most 8 KiB | Chosen. The lease, trash, backup and `recover` needed no change. Each create in a directory rewrites that directory's attributes |

We expected a GETXATTR of `security.capability` before every write. Linux 7.3 sends none for direct I/O: strace of the mount showed 1,200 WRITE and no
GETXATTR requests, for root and another user, with `O_APPEND` and `O_DIRECT`. That name is refused, so any such request is answered without the client.

## Links

| Option | Result |
|---|---|
| Only a count | Not built. A revived entry could not be told from a link (M6), and events would lose their path with the first name |
| A linked list through the entries | Not built. It has no limit, but an unlink changes up to three entries, which `recover` must repair |
| All names in the inode, at most 1,000 | Chosen |

Records can now have about 45 KiB, so a scan's page ends after 2 MiB. It had only a limit of keys, and 500 such records exceed a transaction.

The first version put only a file's last name into the trash. A restore after `rm -r` then lacked the other names, and whole files that
had a name outside the tree. Now each name has an entry, and the inode records which of them keeps it.

The kernel applies the size in the reply to LINK without a version check, as for SETATTR, so both take the same path.

`seamfs copy` creates links only in a cluster. Elsewhere a name without its own manifest, copied back by itself, would lose its holes.

## pjdfstest

Special files and links left 32 failures: `chown` kept the set-ID bits of special files. docs/mount.md has the result after that fix.
