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
