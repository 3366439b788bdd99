# Waiting for corrections

## The problem

A migration's rows lack the late edits, and a correction adds their results later. In between, a laptop did not show its own work, and other
laptops showed placeholders such as `customer_id = 0`. That lasted while headquarters was down.

**Invariant.** A site keeps showing its own saved write, and shows no value that nobody wrote.

## Options

| Option | Result |
|---|---|
| Each site runs the file on its own rows, until the correction replaces that result | Rejected after [an experiment](bugs/late24-migration-needs-headquarters.md). A subscribed site also has neither the file nor all of its inputs, and provisional rows would need an undo that no other write has |
| Migrate, and list the hidden edits | Not built: the edit still vanishes |
| Wait for a confirmation of headquarters | Chosen |

- **A confirmation is a function of state:** per migration and author, the applied clock, or the clock before the first queued part. That it is due commits with the
  removal from the queue. If a crash or a restore lost one, a site would wait for 90 days.
- **It counts once it is held.** On an unmigrated site it can follow an edit of headquarters that needs the very migration that waits for it.
- **A late batch depends on the notice like on a predecessor.** Headquarters can edit a late row before it confirms it. That edit needs the
  batch, the batch needs the notice, and the notice follows the edit, so the three form a unit. A site with a pending migration [omits that dependency](bugs/late21-pinned-site-holds-confirmed-edit.md).
- **A correction counts at the clock of its envelope** for later migrations, because its own clocks do not increase.
- **The migration says whether it is confirmed.** The site's feature level would not do: 0.4.0 may have processed edits before the level rose.
- **A waiting site holds other sites' late edits only once its own are confirmed.** Never holding them would keep a depot waiting as long as one
  pinned laptop writes. Always holding them would stop edits between two waiting laptops while headquarters is down.

## What went wrong

| Guess | What happened | Now |
|---|---|---|
| Exempting site id 1 exempts headquarters | A shadow replica has a reserved id. It held the late edits of an earlier version, and was closed | Reserved ids are exempt too |
| An author's chain tells which of its edits precede a version | Found by reading: a restored laptop returns to an older version, and its edits would never have been confirmed | The queue records whose parts it has finished, and a site reads its own sealed batches |
| Only the next migration matters | A snapshot and a raised pin pass several, which [hid an edit](bugs/rest82-snapshot-passes-waiting-migration.md) and [left no application](bugs/jdbc81-failed-open-migrates-in-part.md) | Each is checked |
| A held notice implies that its corrections are held | It overtook an envelope, and a late row showed without its correction | It counts only without a gap in the chain before it |

## Cost

None of these was measured.

- A site with late edits stays on its version while headquarters is down, and an application that needs the new version does not open there.
- A site that keeps editing the rows and columns that the file uses [blocks its saves](bugs/late22-writing-site-never-migrates.md) for a correction and the migration.
- On migrated sites, late edits appear only after a run of the file. So do the author's later edits of other tables.
- A single sync that pushes late edits takes up to 20 seconds longer.
- A waiting site reads the row clocks of the file's tables, and merges all held corrections under the migration's write lock.
- The round that pushes late edits catches up from the log instead of a snapshot. A site that needs the snapshot can download a cached one that lacks the correction.
  A waiting site loads a snapshot of the new version under the write lock.

## What remains

Headquarters applies a late edit before it corrects it, since a correction is computed against its live rows. Its snapshots pass that state on.
So does the snapshot of a waiting depot, to a site that has migrated.
A rebuild after a revocation and the replacement of a corrupt file do not wait, nor does a restored site for the own edits that it regains. These are [late20](bugs/late20-headquarters-shows-placeholders.md).

Two costs are open bugs: [late23](bugs/late23-snapshot-needs-headquarters.md) and
[late24](bugs/late24-migration-needs-headquarters.md).
