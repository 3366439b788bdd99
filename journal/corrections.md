# Corrections for late edits

## The problem

A data statement that read another row ran once at headquarters, so offline work missed it. In four simulated weeks of
ordinary migrations, five of twelve undid such work: after a lookup table replaced `state`, a job completed offline was
`new` again; a summed total was 5 instead of 11.25; a late row had no UUID. The edit was listed, but nothing raised an alarm.
An `updated_at` trigger also turned every backfill into such a statement.

## Options

An executable model compared ten kinds of migration with plain SQLite, with reordered edits, crashes and restores.

| Design | Wrong histories |
|---|---|
| No corrections | 716 of 1,000 |
| Run the file again, and send the difference from the previous run, with remembered keys and random values | 1,718 of 10,000 |
| Run it again, and send the difference from the migration's rows and earlier corrections; derive keys and random values from each row's identity | 0 of 10,000 |

The last was built. It needs no previous run, so a crash or a restore only repeats work.

These choices were reasoned, not measured:

- **Corrections are not ordinary edits of headquarters.** Dated at the present, they would win over a write that a migrated
  laptop made offline. Each migration reserves 2^22 clocks below every new-schema edit, and a site id, since one author's
  clocks must increase. The batch travels in the envelope that already released the batches of revoked depots, so the protocol did not change.
- **The file, its seed and its first keys travel with the migration,** at about 9 bytes for each assigned key. The model kept
  them at headquarters, and so could not restore a backup that preceded the migration. Now the shadow is simply a copy made whenever headquarters applies the migration.
- **SQLite assigns the first run's keys.** Temporary triggers record which identity got which. Computing them would have had to imitate
  AUTOINCREMENT and `OR IGNORE`.
- **The queue and the earlier corrections are in `data.db`,** not in the shadow. A backup can have a newer shadow than its
  `data.db`, and a correction recorded only there may never have left headquarters.
- **A shadow lives for 90 days,** even if every site has migrated. A restored laptop can still bring older edits.
- **The analysis of used columns and keys stays.** It tells which dropped columns a correction consumes, and what to list when there is no correction.

## What went wrong

| Guess | What happened | Now |
|---|---|---|
| The planner knows every table that a file reads | A cascading `DROP TABLE` read a table that the shadow had emptied, and the correction restored every child | Any mention keeps a table. A new shadow that has exactly the first run's rows must reproduce its result, or it is closed |
| Stable keys are always right | A temporary table's assigned keys served as a ranking, which a late edit should have changed | Such a file is not corrected |
| SQLite evaluates a key expression once | It evaluates that of `VALUES` twice under a BEFORE trigger, so identities got the wrong keys | Every source is materialized first |
| A batch without edits changes no rows | Comparisons ignored the rows inside an envelope, and repaired sites that only lacked a correction | They open the envelope |
| A conflict at headquarters suffices when a correction loses | The author of a dropped column's value was never told | The shadow records which late write each cell carries, and headquarters sends a notice |
| A rebuild with random keys can continue its table | A late row stayed under its old key, and its correction added it again | It is a new table |

## Cost

One run each, with real processes on a 32-core machine whose load average was above 100. The file made a lookup table.

| Case | Time |
|---|---|
| `migrate` on 1,000,000 rows (242 MiB), with and without corrections | 27 and 29 s; 23 s |
| A correction of 10 and of 20,000 late edits there | 10 s; 14 s |
| The same through 13 shadows of 100,000 rows | 21 s; 74 s |
| The longest save at headquarters meanwhile | 0.4 s; 1.0 to 1.2 s with 13 shadows |

Shadows run one after the other, and each repeats its whole file. Thirteen shadows of a million rows would take over two
minutes, against a goal of 60 seconds. A storm was not measured.

## Not built

A correction does not name the late edits that it covers. A restored headquarters waits until it has caught up with the
depots that it reaches, and can undo a correction until an unreachable depot returns its inputs.
