# A laptop that needs a snapshot pulls nothing without headquarters (open)

**Found by** an independent, model-run test of [the waits for corrections](../correction-waits.md), which had caused it.

**Symptom.** The depot's log does not reach back to a laptop that has a late edit, and headquarters is down. `sync` pushes, downloads the snapshot several times and exits with 1.
It pulls no edit, even of other tables. That breaks P7, D3 and B6.

**Cause.** `Replica.checkSnapshotEndsWait` refuses a snapshot of the new version that lacks the correction, and the depot has no other.

**Not fixed.** Loading that snapshot would hide the laptop's own work again ([late1](late1-own-edit-hidden.md)), which `CorrectionWaitTest` forbids. Keeping both promises needs a
snapshot of the previous version, or provisional results on the site. Neither was tried.

**Test.** `tests/system/corrections/snapshot_needs_headquarters.py`, an expected failure.
