# Four tests assumed a fast machine

- **Found by** a developer, a model, who audited the cluster tests. None of the four had failed in the runs of that audit without a forced condition.
- **Symptoms and fixes.**
  - `test_benchmark_reports_each_phase` failed with one of four servers demoted, because no stripe is then written. It now uses six servers.
  - `test_fatal_signal_ends_call_while_servers_are_down` failed without its sleep: the signal arrived before the child had installed its
    handler. It now waits for the child's output.
  - `test_fsync_reports_lost_bytes_of_a_closed_file` gave the mount 6 s to detect a loss. It now first waits for the mount's warning.
  - `test_follow_never_yields_a_partial_record` needed a saved record within 3 s. It now repeats that read after a timeout.
- **Evidence.** The last two were found by reading, and were not seen to fail.
