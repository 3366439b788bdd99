# A refill made a parent's DELETE fire before its child had moved (fix101, fix102)

**Found by** an independent, model-run test of [the fix for refills](fix30-refill-trigger-in-trial-run.md). The fix of local72 caused it, and was never released.

**Symptom.** An author moved a line to job 1, deleted job 2, and gave its UNIQUE code to job 1. The reader fired the DELETE first, and lost the line's local note, unlisted.

**Cause.** The trace took the refill of job 1 for a transfer of its key. That edge closed a cycle, and was stronger than the real edge from the line to its old job.

**Fix.** Such an edge has the strength of a refill, so a cycle loses it first.

**Cost.** One more query of the trace; not measured.

**Tests.** `local_objects/refill_trigger_creates_wait_cycle.py` and `refill_trigger_deletes_note_of_moved_line.py`.
