# A restarted depot was refused as a second copy

- **Found by** an independent, model-run test of depots.
- **Symptom.** `serve` exited with 1 while a tunnel still delivered the output of the killed process.
- **Cause.** Received bytes counted as proof that their sender still ran.
- **Fix.** Only a heartbeat that was sent after the new handshake proves that. While older data arrives, the new process is
  disconnected and dials again.
- **Cost.** The restarted depot does not gossip with that neighbor until the buffer has drained.
- **Tests.** `repro/depots/restarted_depot_refused_as_copy.py`.
