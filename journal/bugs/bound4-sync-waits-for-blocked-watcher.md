# `sync` waited without a limit for a blocked watcher (bound4)

- **Found by** an independent, model-run review.
- **Symptom.** Once the pipe of the watcher's output was full, a `sync` that had delegated its round never ended.
- **Cause.** The watcher's event loop was blocked in a write, while another thread went on sending heartbeats.
- **Fix.** That thread flushes both output streams before each heartbeat, so it blocks too, and `sync` runs its own round after 3 s.
  Dropping output was rejected, because a slow reader would lose results. The watcher itself still stops until its output is read.
- **Cost.** None.
- **Tests.** `sync/delegated_sync_waits_for_blocked_watcher.py`.
