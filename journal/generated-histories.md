# Testing the merge with generated histories

## Problem

Equal digests show that replicas agree, not that they are right: an edit that capture misses on an
adopted row, or that every site writes to the same wrong column, needs an oracle. The oracle must
not be fed by the code that it checks.

## Where the oracle's edits come from

| Option | Outcome |
|---|---|
| Decode the sealed batches | Not built. It would inherit every gap in capture and folding |
| Only compare the tables before and after each statement | Not built. It has no timestamps, and cannot see `REPLACE` of an identical row, which is an INSERT that wins conflicts |
| A second capture with TEMP triggers | Not built. It has the same blind spots as the first (`REPLACE`, stale `NEW` after cascades) |
| Read the outbox, and audit it against the tables | Chosen. The audit fixes the contents, bounds fix the timestamps, and the change count covers identical rows |

Capture repairs some writes late, when the next merge, seal or migration reconciles the outbox.
Reconciling after each statement would hide a merge that forgets to, so the audit reconciles inside a
savepoint and rolls it back. The price: with triggers or foreign keys in the schema, only the net
effect of the statements between two such operations is audited.

A step holds a seed instead of SQL, and draws its SQL from the schema that its site has when it runs.
Any subsequence of a history is therefore valid, and shrinking is plain deletion.

## Bugs found

All are fixed.

| Bug | Smallest case | Found |
|---|---|---|
| A key change was not captured, so sites diverged | Untyped key `0.0`, `UPDATE t SET k = -0.0` | 6 of the first 2,000 histories |
| A timestamp two hours ahead was sealed | The clock goes ahead and back unobserved around one edit, then ahead and back again while sampled | 1 of the first 2,000 |
| A key arrived as an integer where the author stored a real | `-9223372036854775808.0` in an `INT` or `NUMERIC` key, the one integral real that affinity does not convert. Capture now rejects it | 3 of 100,000 |
| The same real and the equal integer were two rows | Either value in an untyped key | While writing the model's key equality |
| `violations` listed a valid foreign key | The parent's collation is declared only in `PRIMARY KEY(k COLLATE RTRIM)` | 8 of the first 1,000 histories with that check |
| A harmless generated column was refused | `TEXT AS (typeof(c))` over a numeric column | Several percent of the first schemas |

No failure was in the merge itself.

The test was wrong twice. It expected an INSERT to fit the version before a migration that adds and
drops one column. And it compared each captured UPDATE with the row before the statement, although
`UPDATE OR REPLACE` can move a row onto a key and update that key again (1 of 100,000); it now compares
with the row before the edit.

## Does it find bugs?

Thirteen bugs were planted one at a time at `0faec68`, and run with 100 histories, or 1,000 if those
passed.

| Planted bug | Failing histories |
|---|---|
| A DELETE keeps earlier cells | 63 of 100 |
| Dropped values are not stored | 16 of 100 |
| Keys ignore their collation | 13 of 100 |
| A merge ignores unsealed edits | 10 of 100 |
| The change test uses the column's collation | 5 of 100 |
| Edits ignore received clocks | 5 of 100 |
| The required version ignores updated columns | 2 of 100 |
| The outbox is never repaired | 2 of 100 |
| The change test ignores the type | 1 of 100 |
| An INSERT beats a DELETE with an equal timestamp | 1 of 100 |
| Sealing does not refresh rows that were merged beneath unsealed edits | 1 of 100 |
| Equal timestamps keep the stored value | 6 of 1,000 |
| A snapshot's held batches are lost | **0 of 1,000** |

The miss showed that snapshots rarely had held batches. A partial delivery now precedes each snapshot,
and that bug fails 3 of 1,000. Equal timestamps got fixed scenarios, since 100 histories can miss them.
The rarity of the `-9223372036854775808.0` failure showed that only a third of the key columns had
the BINARY collation; now 60% do.

## Cost

A history first took about 180 ms of CPU, nearly all inside SQLite: 31% applying migrations, 14%
joining sites and 13% opening connections, all of which parse or create the capture triggers. Sharing
a schema and its joined files among ten seeds, ending at the newest version that any site knows, and
25 steps on average instead of 32 together took it from 200 ms (after more checks) to 147 ms, JVM warm-up
included. The changes were not timed separately.

## The largest run

Seeds 0 to 99,999 ran at commit `43180f42ff03274949110eea8499f0e4e5038d7f`, 4,000 on each of 25 virtual
machines with eight AMD EPYC cores.

| Count | Value |
|---|---|
| Histories, and those that ended with constraint violations | 100,000 and 24,108 |
| Statements, and those that a constraint rejected | 2,249,808 and 417,520 |
| Sealed edits, and those that were restamped | 3,109,791 and 617,296 |
| Delivered batches, and those ten or more versions early or late | 2,529,557 and 34,259 |
| Merges onto unsealed edits | 118,210 |
| Conflicts between equal timestamps | 4,218 |
| Migrations applied, snapshots, clones | 415,816, 44,930 and 48,094 |
| Comparisons with the model, and those with held edits | 971,139 and 50,721 |
| **Failed histories** | **0** |

## 100,000 histories with collection

Eight of the seeds from 6000000 failed at `1527a6c`. Seven required the drop of a column that one file had added and dropped,
which only held a batch too long. In the other, `RAISE(FAIL)` stopped two key changes, a cascade recorded an UPDATE under the
intermediate key, and the author could not merge another site's row with that key. Both causes are fixed.
