# A watching sync stored only its first clock check

- **Found by** an independent, model-run test of clock errors.
- **Symptom.** A fast clock after `sync --watch` had stopped moved back correct edits that closely followed its last push.
- **Cause.** A seal removes the edits' wall times, and readings without a step were only in memory. The error could then have begun at the handshake.
- **Fix.** A seal stores a reading. So does a heartbeat or a failed round, once the last event is older than the accepted error of five minutes. Redundant readings are deleted.
- **Cost.** One more page in a seal, at most once a second, and one transaction every five minutes on an idle site.
- **Tests.** `ClockEventRetentionTest`, `repro/history/watch_clock_check_not_stored.py`.
