# A restore put a refusal after later edits

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** A backup was taken under a refused fast clock. After its restore, correct unsent edits moved back two hours.

**Cause.** `OutboxInterleaver` ordered clock events by their uncorrected wall times.

**Fix.** A check is ordered by the depot's time, and a reading with its predecessor's error. Both precede a passed check with a larger uptime.

**Tests.** `repro/history/restore_misorders_clock_refusal.py`.
