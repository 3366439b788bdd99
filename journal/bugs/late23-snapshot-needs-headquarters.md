# A laptop that needs a snapshot pulls nothing without headquarters (open)

**Found by** an independent, model-run test of [the waits for corrections](../correction-waits.md), which had caused it.

**Symptom.** The depot's log does not reach back to a laptop that has a late edit, and headquarters is down. `sync` pushes and exits with 1.
It pulls no edit, even of other tables. That breaks P7, D3 and B6. It also downloaded the snapshot several times.

**Cause.** `Replica.checkSnapshotCorrections` refuses a snapshot of the new version that lacks the correction, and the depot has no other.

**Partial fix.** The request names the late edits that the snapshot needs, and a depot that lacks a correction sends nothing. `CorrectionWaitTest` checks that it builds no snapshot.

**Cost.** Two fields in `snapshot.proto`. A waiting site reads its row clocks once more for each request; not measured.

| Option for the pull | Result |
|---|---|
| Load the snapshot | It hides the laptop's own work again ([late1](late1-own-edit-hidden.md)) |
| Provisional results | [An experiment](late24-migration-needs-headquarters.md) gave one row's key to another |
| A base of the laptop's version on each depot | Not built. A base needs the log since its migration, and a laptop behind the retention usually awaits a migration that is older |
| Pull the streams that the log still continues | Not built. A transaction can update a row of the truncated range, and its wait expires, so it would apply in part |

**Related.** With headquarters running, such a laptop also waits while its application makes a late edit during each download; a [write pause](late22-writing-site-never-migrates.md) would have to cover the download.
If it is pinned below the snapshot's version, it does not reach its pin, because the truncated range can have a correction.

**Test.** `tests/system/corrections/snapshot_needs_headquarters.py`, an expected failure.
