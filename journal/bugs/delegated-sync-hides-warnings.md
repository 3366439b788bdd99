# A `sync` that a watcher ran printed none of its warnings (list7)

- **Found by** an independent, model-run test of the clients.
- **Symptom.** It waited for a client's lock without any output.
- **Cause.** The warnings of a round are logged, in the watcher's process.
- **Fix.** During a requested round the watcher forwards each logged warning. It also looks for a lock, which it can have logged before the request.
- **Cost.** None.
- **Tests.** `sync/delegated_sync_hides_blocking_lock.py`, which now waits for the warning instead of 25 s.
