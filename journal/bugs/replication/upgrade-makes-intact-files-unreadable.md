# A server that was down at the upgrade made intact files unreadable

Format 4 deletes a backup's bytes only if a record explains their absence. Format 3 recorded a group's last 64 truncates and no
abandoned writes, and formats 1 and 2 recorded nothing. A backup that returned after the upgrade thus kept truncated or abandoned
bytes, and reported them as missing on the primary. `stat` and reads of the file then failed with `EIO`, and no scrub ended that.

On four servers, 12 files were truncated while one server was down. It returned after the others had been upgraded.

| Truncates of each file | Release after the restart | Files that failed with `EIO` |
|---|---|---|
| 70 | 0.3.0 | 0 |
| 10 | Format 4 | 0 |
| 70 | Format 4 | 8 |

| Option | Result |
|---|---|
| Require that all servers run at the upgrade | The steps say so already, but a server can be down for days. |
| Keep the bytes without a finding | The replicas differ for good, and the backup serves them, or `EIO`, once it is the primary. |
| Drop all that the primary lacks | Loses the chunks that 0.3.0 kept. |
| Decide as 0.3.0 did, only for a copy that missed mutations of the old formats | Chosen. |

Such a copy keeps bytes if they are provably committed, and if the stored truncates reach back to it, the file is unchanged, or an
older chunk of the primary rules out a truncate. `MissedMigrationTest` has each case. The cost is that of 0.3.0: if both other replicas lost the
end of a file before the upgrade, and the file changed during the outage, the last copy can be deleted.
