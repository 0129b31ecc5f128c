# Which file a copy belongs to

Until 0.4.0 a copy belonged to a path. It now belongs to a file, and another is refused. All choices are by reasoning only.

| Question | Chosen | Rejected |
|---|---|---|
| A restored cluster has new identities | A file continues a copy if it has every byte, protection and attribute of it, so nothing can be lost | A chain of identities. It would let a stale restore overwrite a newer copy, and `recover` also changes the signatures |
| `line.part` is renamed, and the name is used again | The name is free once the same run has saved the old file under another | Refusing, which would stop every follower of such a recorder |
| Files that programs save by a rename | `--allow-replacement`, which treats the change as a truncate to 0 | Doing so by default. A deleted survey would leave the copy's tree without a message |
| What `--undo-since` returns | After an overwrite, the old bytes and all later records. After a truncate or an `unseal`, the earlier size and holes | Always one earlier state, which drops the records of a survey that continued after a mistake |
| Two sources in one directory | Allowed if the attributes are equal, except for subdirectories with different names | Refusing, which would break a directory that is created again for each job |
