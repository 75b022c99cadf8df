# What a connection costs

**Problem.** When `storm-day` first collapsed at full size, handshakes took 9% of the servers' CPU, accepting and closing 3%, growing stacks 3%, and tokens 1.5%. The machines' network took nearly as much as the node, by the packet.

| Of 2,479 CPU-s in that run's profiles | Share |
|---|--:|
| Accepting, reading the ClientHello, the notice and closing, mostly for dials that were turned away | 5.7% |
| The rest of servers' handshakes: P-256, ML-KEM and the signature | 5.1% |
| Peers that dial a new stream, at both ends, partly within the above | 1.3% |
| Reading tokens, of which the signature is a tenth | 1.1% |

So the number of dials is the lever, and not what one costs.

## Tried

| Change | Result | Kept |
|---|---|---|
| Delayed acknowledgements from a connection's start | The server's bare acknowledgements fell from 4.5 to 3.6 a reconnect, and all packets from 24.7 to 24.5. One run each, of 1,200 reconnects of `worst-minute`, by `tcpdump` | Yes |
| Growing the stack to 16 kB at the start of ten kinds of goroutine | `newstack` fell from 2.7 and 3.0% to 2.0 and 2.3%, by `perf` on three servers. [An earlier try](reconnect-cpu.md) was as marginal | No |

Of a reconnect's 24.7 packets, 11.6 carry data and 4 open and close it.

## Not tried

- The tablet's `Finished` in one packet with its request would save one packet.
- The ClientHello has 1,545 bytes, so it takes two. Without the plain P-256 share it would still not fit in one.
- Resumption saves only the signature, which is a seventh of a handshake.
- A cache of parsed tokens helps only a client that sends many requests.
