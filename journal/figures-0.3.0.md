# Figures of 0.2.0 and 0.3.0

The manual of 0.3.0 gave these. [Performance](../docs/performance.md) has the method and the present figures.

## Figures

**These figures are of release 0.3.0, not of 0.4.0.** The laptop shares four cores of an otherwise idle AMD EPYC virtual machine with its depot. The baseline takes 2.66 s
(2.40 to 2.69). Figures are medians over three invocations of `bench reconnect --repeats 2`.

| Work | `--variants` | Seconds (range) | Times the baseline | Slowest save in each run |
|---|---|---|---|---|
| The `sync` command until queryable, with an application saving | `cold_writer` | 3.62 (3.26 to 3.63) | 1.36 | 0.27, 0.48, 0.48 s |
| The same without the application | `cold` | 3.72 (3.21 to 3.91) | 1.38 | |
| A running process, its second and third large sync | | 2.10 (1.85 to 2.36) | 0.78 | |

**The last row is not what a technician gets in the morning.** It needs a JVM that has already compiled the merge. The first large sync of
`sync --watch` or the JDBC driver after an idle start takes 1.4 to 3.0 times the baseline.

The median save takes 4 ms. The command exits 1.3 s later, after its checkpoint. The laptop uses at most 463 MB of memory,
or 781 MB with default JVM options. It receives 19.9 bytes per edit, and its file is 1.006 times the plain one.

## Where Syncline is slow

These are of release 0.3.0, in separate runs.

| Work | Result | Plain SQLite |
|---|---|---|
| Catching up on a week of the whole fleet, 80 million edits (`bench catch-up --gigabit`) | 254 s, of which the link needs 12 | |
| The slowest of ten saves a second during a large sync | 0.2 to 1.2 s, by workload | |
| Opening a plain connection to 40 tables, which parses 1,562 triggers | 60 ms | 0.5 ms |
| `backup` of 2 GB | 24 s | 3.4 s |
| `join` of 2 GB | 13 s | 1.1 s |

## Other workloads

**All figures of this section are of release 0.2.0, which was faster.** In three alternating runs of the standard workload, a warm process
took 1.41, 1.48 and 1.87 s on 0.2.0, and 2.02, 2.06 and 2.07 s on 0.3.0. Use the table to compare workloads with each other.

They ran on the same kind of machine, most beside other benchmarks, and vary more. Rows without a range are single runs.

| A running process with | Options | Seconds (range) | Times the baseline |
|---|---|---|---|
| An application saving, in the third sync; its slowest saves took 131, 174 and 223 ms | `--variants process_writer` | 1.40 (1.36 to 1.53) | 0.57 |
| Default JVM options, in the first sync | `--variants default_jvm` | 3.47 (3.26 to 3.60) | 1.40 |
| Two cores | | 2.49 (2.29 to 3.76) | 0.93 |
| The row clocks of 80 million earlier edits, on tmpfs, with a depot that was not aged | `--aged-edits 80000000` | 2.08 (1.72 to 2.08) | 1.02 |
| One batch per transaction, 111,000 in all | `--backlog small_batches` | 3.17 (2.77 to 4.53) | 1.15 |
| A cold page cache | `--cold-cache` | 3.73 (2.82 to 6.16) | 1.11 |
| A rebuilt table, whose converted column half of the writers set under its old type, on tmpfs | `--profile transform` | 3.00 (2.74 to 6.38) | 0.67 |
| UUID keys, 60 columns and five indexes | `--profile wide` | 3.52 | 0.48 |
| Three value columns and 90% inserts | `--profile narrow` | 1.49 (1.43 to 1.58) | 1.34 |
| All updates on ten rows per table | `--profile hot_rows` | 0.80 (0.76 to 1.53) | 1.97 |
| Five transactions of 100,000 edits | `--profile large_transactions` | 1.60 (1.46 to 3.96) | 0.62 |
| Five indexes per table, three large drops and two new indexes | `--profile many_indexes --scale 0.5` | 2.99 | 0.53 |
| A local full-text index | `--full-text-index` | 12.2 | 5.1 |
| 5 million edits | `--writers 250 --catch-up log` | 14.6 | 1.20 |
| 60 million edits, with all checkpoints: two cores; eight | `--writers 3000 --backlog balanced --catch-up log --no-warm-up` | 216; 141 | |

The aged replica and the 60 million edits take up to 562 MB.

A table with a local trigger, such as a full-text index, needs the slower [SQL writer](../docs/internals/architecture.md#the-merge).
It holds the write lock for a whole batch, so a save waited up to 0.6 s beside batches of 20,000 edits, and
2 s beside transactions of 100,000 on a busy machine.

`bench replay` applies 2 million held edits in 4.5 s, in a 256 MB heap and on tmpfs. The slowest save took 580 ms,
and a live edit at most 1.5 s.

On a 1 GB table and a busy machine, DROP COLUMN takes 0.24 times as long as in plain SQLite, a one-column transform 0.43 and
a new index 0.47 ([method](online-migrations.md)).
