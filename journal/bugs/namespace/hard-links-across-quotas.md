# Hard links across quotas

A file that was linked before `quota set` belongs to one project, and can have names in others. Reading the code found these. No release had them.

| Symptom | Cause | Fix | Test, which failed without it |
|---|---|---|---|
| A rename between two directories without a quota failed with `EXDEV` | It compared the file's project with the destination's | For a file it first compares the two directories | `FileWithANameInAnotherProjectMovesBetweenItsOwnDirectories` |
| `quota remove` of an outer directory took the file from an inner quota. Each pass would move it back and forth | The directory of the first name always took the file, and a project took any file without one | A directory without a project takes no linked file from one | `DirectoryWithoutAQuotaDoesNotTakeALinkedFileFromOne` |
| After `recover` from an old backup, a quota counted a name that was gone | The recovery removed the link and kept the charge | It releases the name | `RecoveryReleasesTheNamesThatItRemoves` |
| `seamfs copy` failed on every run if two names had different quotas at the destination | `EXDEV` ended the file's completion, before its attributes and seal. So did `EMLINK` | Such a name becomes a separate file | `test_link_that_the_cluster_refuses_becomes_a_separate_file` |
