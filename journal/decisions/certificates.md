# Certificates that can be limited, revoked and renewed

## Problem

Every client certificate could change every file for ten years. An evicted client read the survey again 8 ms later.
A mount whose certificate expired hung at its next reconnection, although its files had been renewed.

## Decisions

| Question | Chosen | Not built |
|---|---|---|
| How is a certificate marked read-only? | The role `reader`. A node of 0.2.0 refuses an unknown role. | An extension, which such a node would ignore and allow every write. |
| Where is the revocation list? | In the map, which reaches every server in one update and is on their disks for a recovery. | A CRL file, which an operator would have to copy to each machine. It also ends no established connection. |
| When is it checked? | For each message: two lookups. | At the handshake and on each change of the list, which is two mechanisms. |
| What does a server do with a forbidden request? | It closes the connection. An unmodified client fails earlier, with `EROFS`. | An error for each request, in six services. |
| Whose expiry does status show? | The one that each node states for its files. | That of the connection's certificate, which would keep the warning after a renewal. |

Refusing flushes and write leases is not enough. A session's ID is no secret, and with a writer's session a read-only client could
release that writer's leases or close its session, and so destroy its unsaved bytes. A read-only certificate may therefore use only
read-only sessions.

The cost of the check for each message was not measured.

## Details of the design

These describe commit cb35149c.

### Certificates

Keys are ECDSA P-256, with file mode 0600. A node trusts only its cluster's authority. The subject's
`OU` is the role: `client`, `reader`, `server`, `manager` or `admin`. The connecting side checks the role of its
peer; host names are not checked. A node verifies its own certificate at start, and a peer's at each
handshake. Managers and servers check permissions and revocations for each message.
