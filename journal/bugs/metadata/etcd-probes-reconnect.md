# Every probe of etcd began with a TLS handshake

- **Found by** a profile of the slow survey: idle managers spent a tenth of a core in libcrypto.
- **Cause.** Each second, a manager's monitor visits both addresses of all three members. libcurl caches five connections and closes the oldest, so none was ever reused.
- **Fix.** It caches 64. Three idle managers and their etcd members went from 0.31 and 0.34 cores to 0.19, on a loaded machine.
- **Test.** `MemberMonitorTest.ProbesOfAllMembersKeepTheirConnections`, which fails without the fix.
