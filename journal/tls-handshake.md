# Keeping Go's default TLS handshake

30,000 workers may reconnect at once, so we tried to make the handshake cheaper. `BenchmarkHandshake` in `internal/identity`
counts both ends on one core; these are medians of 3 short runs with a worker's certificate, on a busy machine.

| | full | resumed |
| --- | --- | --- |
| **Go's default key exchange (X25519 with ML-KEM)** | **1.08 ms** | 1.06 ms |
| X25519 alone | 0.94 ms | 0.79 ms |

We had expected resumption to halve it, but TLS 1.3 repeats the key exchange, and the pin is checked on every connection. The
best case saves a quarter, and would need ticket keys shared between nodes to help after a failover. We kept the default:
30,000 handshakes are 32 core-seconds, of which the workers pay their own side.
