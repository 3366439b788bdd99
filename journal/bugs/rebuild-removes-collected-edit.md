# A rebuild removed an edit without a timestamp, unlisted

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** After a revocation, a laptop without `log.db` removed a three-week-old row, and every quarantine stayed empty.

**Cause.** The reconstruction of unlogged edits reads only row clocks.

**Fix.** If the snapshot lacks edits that the laptop has collected, the rows are compared as `recover` does. The differences are reported under the revoked depot's name, with the latest time that they can have had.

**Cost.** Such a rebuild scans both files once more. A released edit beats the edits before that time. See also [rec51](rec51-rebuild-across-versions.md).

**Tests.** `rebuild_removes_collected_edit_unlisted.py`, which also releases the edit.
