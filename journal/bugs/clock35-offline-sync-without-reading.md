# An offline sync stored no clock reading

- **Found by** an independent, model-run test of clock errors.
- **Symptom.** A fast clock kept its advantage although `sync` or `status` had run under it.
- **Cause.** A sync sampled the clock only at a heartbeat, and a round without a depot fails before the first one. `status` never did.
- **Fix.** A failed round samples the clock, and so does each `ReplicaCommand`.
- **Cost.** `status` writes once after a step or a reboot. It skips the sample if the write lock is held. Other commands, such as `backup` and `export`, still take none.
- **Tests.** `repro/history/offline_sync_stores_no_clock_reading.py`.
