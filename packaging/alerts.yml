# Example Prometheus rules. They expect the scrape job to be named seamfs.
groups:
  - name: seamfs
    rules:
      - alert: SeamfsProcessDown
        expr: up{job="seamfs"} == 0
        for: 1m
        annotations: {summary: "{{ $labels.instance }} is down. Read its log and restart it."}
      - alert: SeamfsNoLeadingManager
        expr: max(seamfs_manager_is_leader) < 1 or absent(seamfs_manager_is_leader)
        for: 15s
        annotations: {summary: "No manager leads. A majority of the managers must run."}
      - alert: SeamfsEtcdHalfFull
        expr: seamfs_manager_etcd_used_bytes > seamfs_manager_etcd_quota_bytes / 2
        for: 5m
        annotations: {summary: "etcd is half full, and file creation fails at 75%. Delete files that are no longer needed."}
      - alert: SeamfsMetadataBackupOld
        expr: seamfs_manager_backup_age_seconds > 900
        annotations: {summary: "The metadata backup is more than 15 minutes old. Run seamfs status."}
      - alert: SeamfsGroupsUnavailable
        expr: sum(seamfs_server_inactive_groups) > 0
        for: 15s
        annotations: {summary: "Reads and writes wait. Run seamfs status."}
      - alert: SeamfsGroupsDegraded
        expr: max(seamfs_manager_degraded_groups * seamfs_manager_is_leader) > 0
        for: 10m
        annotations: {summary: "Groups have replicas in fewer than three failure domains. Run seamfs status."}
      - alert: SeamfsStripesDegraded
        expr: max(seamfs_manager_degraded_stripe_sets * seamfs_manager_is_leader) > 0
        for: 10m
        annotations: {summary: "Stripes may lack fragments. Run seamfs status."}
      - alert: SeamfsDiskFailed
        expr: seamfs_disk_is_failed > 0
        annotations: {summary: "{{ $labels.directory }} on {{ $labels.instance }} has failed. Run seamfs status."}
      - alert: SeamfsSlowDisk
        expr: seamfs_disk_demoted_for_disk > 0
        annotations: {summary: "{{ $labels.directory }} on {{ $labels.instance }} is slow and was demoted. Check that disk."}
      - alert: SeamfsSlowLink
        expr: seamfs_server_demoted_for_link > 0
        annotations: {summary: "{{ $labels.instance }} has a slow network link and was demoted. Check that link."}
      - alert: SeamfsSlowCpu
        expr: seamfs_server_demoted_for_cpu > 0
        annotations: {summary: "{{ $labels.instance }} gets too little CPU time and was demoted. Check its load and limits."}
      - alert: SeamfsDiskNearlyFull
        expr: seamfs_disk_available_bytes < clamp_min(seamfs_disk_stored_bytes / 9, 320 * 2^20) and seamfs_disk_available_bytes < seamfs_disk_capacity_bytes / 4
        for: 1m
        annotations: {summary: "{{ $labels.directory }} on {{ $labels.instance }} is nearly full. Delete files or add a server."}
      - alert: SeamfsCorruptChunks
        expr: increase(seamfs_server_corrupt_chunks_total[1h]) > 0
        annotations: {summary: "{{ $labels.instance }} found corrupt data. Check its disk."}
      - alert: SeamfsDamagedSegments
        expr: seamfs_server_damaged_segments > 0
        for: 1m
        annotations: {summary: "{{ $labels.instance }} lacks data. Do not stop another server."}
      - alert: SeamfsSessionsExpired
        expr: increase(seamfs_manager_expired_sessions_total[10m]) > 0
        annotations: {summary: "A client lost its session. Run seamfs holes on its files."}
      - alert: SeamfsWriterStalled
        expr: max by (node, state, inode) (seamfs_manager_stalled_writer) > 0
        annotations: {summary: "Writer {{ $labels.node }} is {{ $labels.state }}. Run seamfs survey watch."}
      - alert: SeamfsCopyLags
        expr: seamfs_copy_lag_seconds > 300
        annotations: {summary: "The second copy of {{ $labels.instance }} is over 5 minutes behind. Check its log and the link."}
      - alert: SeamfsCertificateExpires
        expr: seamfs_certificate_expiry_time_seconds - time() < 30 * 86400
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days. Renew it."}
