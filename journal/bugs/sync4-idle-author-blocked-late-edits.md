# Late edits waited for an author who was idle under 0.1.0

**Found by.** An independent, model-run test of collected history.

**Symptom.** After the upgrade, an update of that author's row stayed held as `history` on every device.

**Cause.** The author's chain had only the floor of format version 1, which `AppliedChain.getMaxClock` ignored. The
INSERT counted as missing.

**Fix.** That floor counts.

**Cost.** None.

**Tests.** `repro/history/upgrade_idle_author_blocks_late_edits.py`.
