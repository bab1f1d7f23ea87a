# TLS in the node

**Problem.** A country's load comes from single wallets, each with a new TLS connection and a waiting merchant. With Caddy in front, such a payment cost 1,274 and 1,369 µs of API and proxy time, and 2.6 GiB of memory at 2,000 a second. The node's whole work for a batched payment is 15 µs. The estimated roofline is 250 µs: a key exchange, a signature, and two connections' system calls.

## Options

| Option | Result |
|---|---|
| Keep the proxy, and tune it | It stays available, because it obtains certificates by itself. Its cost is Go's TLS and a second HTTP exchange, which no setting removes. |
| A second listener with `rustls` (chosen) | A prototype took 486 and 516 µs, and 530 MiB. |
| TLS on `api.listen` itself | Metrics, diagnostics and changes would be public, or need authentication. |
| Session resumption | 517 µs in one run of the prototype: no gain, since the key exchange remains. Tickets stay, because they are stateless and save bytes. |
| Certificates by ACME in the node | Not built: a validator would call out to a third party, and an ACME client with a reload hook does the same. |

## What the prototype lacked

- **Memory.** `rustls` buffers a handshake message of up to 64 KiB before it reports anything, and a client can stop there. Charging every connection for that would cut the connection limit to a quarter. A connection now has 24 KiB more, which covers 4 KiB of undecrypted input and 8 KiB of output. The socket below TLS counts the input since the last decrypted byte, and leases 96 KiB from the client's fair share once that passes 4 KiB. A wallet never does.
- **Stalled writes.** The prototype recorded them above TLS, where a write succeeds while the socket is full. An HTTP/2 connection without read credit is woken by its next write, and the last bytes of a TLS buffer leave in a flush, not a write. So the write side is now measured below TLS, and only the read bounds are above it.
- **A deadlock,** found by reading: the bounded reader held the connection's lock during the inner read, and TLS writes an alert from within a read of a corrupt record.
- **Handshake floods.** A handshake costs about ten requests, so it counts toward the client's rate, at 2,048 a second.
- **One list of public paths.** A test compares the node's with the Caddyfile's.

A client that closes only its sending side looks like one that has gone. Plain HTTP tells them apart by sending one byte of the response early, which would corrupt TLS. There, any close ends the request.

## Measured

`scripts/bench-tls` at 2,000 payments a second, three alternating runs on a 32-core AMD EPYC virtual machine without IFMA. No request failed.

| | 353a9c9 behind Caddy | fddf912 alone |
|---|--:|--:|
| API and proxy, µs a payment | 2,383, 1,988, 1,905 | 536, 539, 437 |
| Peak memory, MiB | 1,346, 1,303, 1,345 | 535, 534, 540 |
| From finality to the answer, p99, ms | 280, 113, 114 | 92, 81, 93 |

The host was contended during the first run. The target of 450 µs was set on a faster machine, where the proxy took 1,320: the ratio is 3.7 against the target's 2.9, and the absolute figure is missed in two runs of three.

## Key types

The node takes RSA, ECDSA and Ed25519 keys. The command line and the Rust client accept RSA of at least 2,048 bits, P-256, P-384 and Ed25519, but not P-521. The TypeScript client uses its runtime's TLS; for browsers, choose P-256 or RSA.
