# A burst of connections made `sync` report that no depot is reachable

- **Found by** a model-run audit of [a failed benchmark](../depot-load.md#overload) with 3,000 simultaneous rounds.
- **Symptom.** `sync` exits with 4, "Connection reset", although its depot is serving.
- **Cause.** A depot with 2,048 unfinished TLS handshakes closes the oldest. `Failover` took each quick failure before the end of that handshake for a refused socket, which it does not retry.
  A connection that broke later was already retried. The benchmark's own clients retry nothing.
- **Fix.** A handshake that fails after the laptop has sent bytes gets the three passes of any broken connection.
- **Rejected.** A depot that stops accepting at the limit: idle sockets could then lock every laptop out.
- **Not changed.** Rounds are not served first come, first served. The benchmark was not run again.
- **Cost.** Through a proxy that accepts connections for a stopped depot, `sync` fails after two further attempts, under a second later; not measured.
- **Test.** `sync/evicted_handshake_fails_sync.py`, with a limit of 64 handshakes.
