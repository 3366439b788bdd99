# `recover` sealed old edits under an unchecked clock

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** A corrupt depot with a fast clock was recovered from a laptop's snapshot. Its 20-day-old unsent edit beat a later one.

**Cause.** Edits before the snapshot's horizon are sealed at once, and `recover` made no clock check.

**Fix.** Before such a seal it probes the depots, and stores a verified one's refusal.

**Cost.** The probe takes up to five seconds. If no depot answers, the edits are sealed with the stored evidence alone.

**Tests.** `repro/history/recover_seals_old_fast_edit.py`.
