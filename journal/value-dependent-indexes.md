# Index entries that depend on the client's SQLite for some values

**Problem.** The expression rules compared only the oldest and the bundled SQLite. With an index on `doc ->> '$.lat'`, a client of a
version between them wrote another entry for `{"lat":34.819191}`, and sync called the file corrupt.

Of 40,000 random coordinates with six decimals, these versions returned another number than the correctly rounded one:

| 3.40.1 | 3.42.0 | 3.43.2 to 3.46.1 | 3.47.0 to 3.51.2 | 3.52.0 | 3.53.4 |
|---|---|---|---|---|---|
| 0 | 9 | 8 | 0 | 21 | 0 |

One build of each minor version was run, except 3.41. The guess that only 3.42 to 3.46 differ was wrong.

| Option | Result |
|---|---|
| Refuse or mask every index on `->>` | Not built. Most hold text or integers, on which all versions agree, and their queries would scan |
| Check each value in every writer | Not built. The seal, both merge writers, transforms, snapshots and repairs would each need it |
| Mask an index once its table has such a value | Chosen |

`ValueDependence` derives a SQL condition from the expression, also for the other values that declared types do not show (rule15).
`IndexValueMonitor` runs it after a table's row clocks have changed, without the write lock, and then pauses twenty times as long as the
scan took. A schema without such an index is never scanned.

The integrity check now exempts such an index, and recognizes the bundled version's message that starts with `index`.

**Merges mask in their own commit.** With the scan alone, a client could get an error between a merge and the scan, and always under a UNIQUE index.
The guess that every writer needs its own check was too pessimistic, since four hooks cover them:

| Writer | Check |
|---|---|
| SQL writer, seals, row repair | Private triggers record the written keys, and one lookup for each precedes the commit. A test inside the trigger could raise an error and hold the batch |
| Page writer | One more expression for each evaluated row. It aborts, and SQL repeats the merge |
| Snapshot loads | A scan of the snapshot, without the write lock |
| Migrations | A scan under the write lock, only for a new index or a changed input column |

Refusing such UNIQUE indexes was rejected: it would include `prefix || number`, and older fleets would keep the bug. A masked constraint
gets the wildcard exemption instead, which needs no new triggers. Its writes then scan the table. None of these costs was measured.

**What remains.** A VIRTUAL column is computed by the client, where no Syncline code runs. A plain file that two versions
share behaves alike: `tests/system/driver/json5_blocks_old_client.py` runs both.

**Test.** `tests/system/migrations/json_number_index_depends_on_version.py`; `SQLITE_SHELLS` adds other versions.
