# A site that keeps writing never migrates

**Found by** an independent, model-run test of [the waits for corrections](../correction-waits.md), which had caused it.

**Symptom.** An application saved every 0.1 s to a column that the file neither reads nor writes. The laptop stayed on its version, and held all edits of the new one.

**Cause.** Every edit of a table that the file uses restarted the wait.

**First fix.** An UPDATE counts only if the file uses its column or its row, by the rule that lists the late edits of an uncorrected file.

**Wrong guess.** That alone did not fix the script. The planner recorded every column of the source for `INSERT … SELECT DISTINCT`. It now records the selected
columns, unless the target can continue the source.

**Second fix.** A site that inserted, deleted or wrote used columns faster than headquarters corrected still waited for up to 90 days. It now holds the write lock
from a confirmation that did not end the wait until it has migrated ([the rules](../../docs/late-edits.md#the-write-pause)). The wait itself is unchanged, so no row depends on the pause.

| Option | Result |
|---|---|
| Provisional results on the site | Rejected after [an experiment](late24-migration-needs-headquarters.md) |
| One transaction from the seal to the migration | A seal must commit before its push, and receipts and merges would have to wait for the transaction |
| A second connection holds the lock between the replica's transactions | Chosen. A client can take the lock between two statements of the replica. Its edit is then pushed, and costs one more correction |

**Wrong guess.** The delay after a failed pause was first a multiple of its timeout. A pause that a killed depot ended after a second then postponed the migration by two minutes.

**Cost.** Saves wait for one to four corrections and the migration, which then runs under the lock: 3 s for a small table, 6 s with eight clients that never sleep, and 16 s for 200,000 rows,
in one run each on an overloaded machine. A client with a shorter busy timeout gets `SQLITE_BUSY`. A single `sync` can take two minutes longer.

**Open.** While a correction takes over two minutes no pause starts, because saves would wait for longer than that. A site that keeps writing then still waits.

**Tests.** `tests/system/corrections/editing_laptop_never_migrates.py` and `writing_site_never_migrates.py`; `WritePauseTest`, which replaces the expected failure in `UncorrectedEditHistoryTest`.
That test wrote without regard to the write lock, so no pause could pass it.
