# Payload encryption

A saved and verified byte crosses four connections, so it is encrypted or decrypted eight times. At the
3.3 GB/s per core that OpenSSL 3.0 reached here, 3 GB/s needs 7 cores for AES alone.

## Options

| Option | Result |
|---|---|
| `SSL_write` and `SSL_read` over a memory BIO | Not built. It adds two copies on each side, and has no gather input. |
| Kernel TLS | Not measurable: this kernel has no `tls` upper-layer protocol. OpenSSL 3.0 also lacks it for receiving TLS 1.3. |
| Own record layer after libssl's handshake, with OpenSSL's AES-GCM | The `baseline`. 3.3, 3.3 and 3.4 GB/s per core. |
| The same with Intel's IPsec library (VAES, AVX-512) | Chosen. 15.2, 14.2 and 11.2 GB/s per core. |

The rates are for 16 KiB records in cache, by thread CPU time, alternating, on a busy AMD EPYC guest.

The record layer is 150 lines of security-relevant code that libssl would otherwise own. Tests exchange
records and key updates with libssl in both directions, and compare the two AES-GCM implementations on
every record size. Processors without VAES and AVX-512 use OpenSSL.

The secrets come from libssl's key log callback, the only way in which it exports them. The record
sequence numbers are not exported at all. They are known because session tickets are off and each side
sends exactly one record, its greeting, through libssl.

## Handshakes

Connecting 440 clients took a third of the CPU time of a short run. My guess was OpenSSL 3.0's slow
certificate decoder, so I tried Ed25519 certificates: no gain (9.2 ms against 8.6). The profile showed 75%
in `EC_POINT_mul` for the key exchange. This machine's `openssl.cnf` prefers P-384, for which OpenSSL 3.0 has
only generic code. The context now names its groups, from among those that the file lists.

| Group | CPU time of one handshake, both ends, two runs of 200 |
|---|---|
| P-384 | 9.05 and 8.48 ms |
| P-256 | 2.22 and 2.36 ms |
| X25519 | 1.43 and 1.22 ms |

## Details of the design

These describe commit cb35149c.

### Handshake

1. TLS 1.3 with `TLS_AES_128_GCM_SHA256` and X25519, whatever the system's OpenSSL defaults are. Both sides present a certificate. The accepting side sends one ticket.
2. The accepting side sends its greeting, then the connecting side does. Each is one TLS record.
3. Frames follow. They travel without TLS only on a data connection whose two greetings both have
   `encrypt_payload` = 0. Such a connection has checksums, but neither confidentiality nor protection
   against tampering.

| Greeting byte | Content |
|---|---|
| 0 to 4 | `SEAMF` |
| 5 | Protocol version, 2. Another version is refused. |
| 6 | From the connecting side: 0 for a control connection, 1 for a data connection, 2 and 3 for shared sockets |
| 7 | `encrypt_payload` |
| 8 | From the connecting side: the endpoint index, which selects a disk of a server |
| 9 to 15 | Zero, and ignored by the receiver |
| 16 to 23 | The feature bits that the sender supports |
| 24 to 31 | The feature bits that it requires. A peer that lacks one is refused, and the error says which node to upgrade. |

A server listens on one port. Endpoint N has the address `HOST:PORT/N`. The listener hands the socket to the
threads of that disk's target, or closes it if the target does not run.

A ticket resumes the session with a new key exchange and without signatures, for 7 days. Its keys derive from the node's private key and authority,
so it outlives a restart. A resumed session keeps both certificates: revocations apply as before, and an expired one forces a full
handshake, which refuses it. When its own certificate is renewed, a node drops its tickets and replaces its ticket keys.

A connection has the features that both ends support (`ReceivedMessage::features`). Bits 0 and 1 stand for the additions of 0.3.0
and 0.4.0, and both are required, so earlier releases are refused (U1). A new Protobuf field that a peer may ignore needs no bit.
Any other change of the protocol takes a bit in `features.h`.

libssl runs the handshake. `record_layer.cc` then writes and reads the TLS records itself, so that it
encrypts from and decrypts into payload buffers without a copy. The records are standard, and tests
exchange them with libssl. A sender updates its key after 2²³ records. Padded records are refused.
AES-GCM comes from Intel's IPsec library on processors with VAES and AVX2, and from OpenSSL otherwise.
