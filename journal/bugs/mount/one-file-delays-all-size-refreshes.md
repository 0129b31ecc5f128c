# One waiting file delayed all size refreshes

- **Found by** two testers (models), on b63f1d44.
- **Symptom.** `sendfile` returned 0 for a saved record while another open file waited for a dead writer (9 s) or for a group (without limit).
- **Cause.** One thread refreshed all files in turn.
- **Fix.** Each refresh has its own thread, and a file has one at a time. While 8 threads wait, a file first gets a query that needs no thread, so an outage does not start one for each open file.
- **Test.** `test_waiting_refreshes_delay_no_other_file`. A first version paused a writer, and passed without the fix because that session was suspended after 10 s.
- **Cost.** At most ten thread starts a second. While 8 files wait, the others need two queries and 0.1 s more.
