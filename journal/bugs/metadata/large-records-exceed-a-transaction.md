# Records with extended attributes exceeded a transaction

- **Found by** reading which steps of the manager write many records. Their limits were counts, chosen when an inode had about 200 bytes. With attributes it has up to 10 KB, and with links 45 KiB.
- **Symptom.** A transaction may have 8 MiB. On real processes, `seamfs quota set` on 1,000 files with 8 KiB of attributes had not returned after 25 s. No release had it.

| Step | Bytes in the simulator | Fix |
|---|---|---|
| The assignment of a page of 1,000 entries to a project | 8.6 MB | It stops at a full batch, and the repeated call continues |
| Truncates of 1,000 files | 11.5 MB | Truncations have a budget of 1 MiB in each batch |
| 1,000 truncates of one file, whose reply is saved for each caller | 10.1 MB | That reply omits the attributes |
| The charges of 500 measured files | Not forced: it needs links too | A budget of 1 MiB |

- **Test.** `QuotaLargeRecordTest`, whose three cases failed without the fix.
