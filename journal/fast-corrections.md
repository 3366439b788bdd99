# Fast corrections

## The problem

After a lookup migration of a million rows, 100 laptops with 20,000 late edits each waited 13 to 15 minutes for the new version, and a technician who kept saving waited 11.
Plain SQLite runs the file in 3 s. Headquarters corrected 2,300 edits a second, and slowed as corrections accumulated; a storm can bring 10,000.

A profile of 25 laptops, with 163 CPU seconds of the corrector, showed that the file itself was 6%:

| Stage | Share | Grows with |
|---|---|---|
| Examining late edits | 40% | New edits, clock runs |
| `TableDifference` | 11% | The table |
| `CorrectionReview` | 10% | All corrections |
| Merging the residual rows and corrections again | 9% | The table, all corrections |
| `CorrectionGuard` | 6% | All corrections |
| The file | 6% | The table |
| `RevivedRows` | 6% | All late edits |
| The rest | 12% | New edits, the table |

`RowClocks.findClock` was 36% across these, because each lookup reopened every clock run and nothing compacted a shadow's runs.

**Roofline.** On 16,000 scattered rows, plain SQLite writes one in 11.6 µs, reads it in 3.2 µs and runs the file on it in 1.5 µs. A late row needs about 2.5 writes, so one thread can correct 29,000 a second.

## Options

A prototype measured these on tmpfs, in one run each, cumulatively. The figure is the longest wait of 25 laptops.

| Option | Wait | Outcome |
|---|---|---|
| Release 0.5.0 | 168 s | |
| Clocks in key order | 121 s | Chosen |
| Reviews deferred and interrupted, on the same worker | 110 s | Replaced by a second worker. Listings could be ten minutes late, and then blocked the corrections |
| Published rows kept between runs | 86 s; 24 s with threads and fewer reads | Chosen. It serves every file, but each run still executes the whole file: 5.5 s per million rows for the lookup, and 27 s for an extraction |
| The file on a slice of the rows | 13.5 s | Chosen. The prototype matched the file with regular expressions, for one table with an integer key |
| Rules that maintain the result, with "discarded" derived from column lineage | | Rejected. It repeats the guessing that [listing by experiment](listing-by-experiment.md) abandoned |
| One thread for each table | | Rejected. A storm edits one table most |
| A laptop corrects its own rows | | Rejected. Late keys have 31 bits and collide in order of arrival, so an extraction of 1.2 million late rows would give about 335 provisional keys to other rows |

In the prototype, one correction that yielded made every later run a full one, because the guard needs the uncorrected rows and all sent edits.

| Question | Option | Outcome |
|---|---|---|
| The uncorrected rows | Merge the late edits only when the guard first reads one | Rejected. Every real storm has a yielding row, which each run reads |
| | Keep a second file, merged on another thread | Chosen |
| The sent edits | Derive them from the published row clocks | Rejected. A late edit can have replaced the cell |
| | Index them by row, and guard the run's rows and the watched ones | Chosen. A new write on the new schema is the review's job, which names the rows |
| A yielding row that an extraction has copied | Find its source row through a foreign key | Rejected. The file need not declare one |
| | Keep its expected values, and add them to the slice's result | Chosen |
| The search for discarded values | A slice for each chunk | Rejected. A slice loses a distinct value that other rows would keep, so the search would list less |
| | Let a change of the candidate's own row prove it | Chosen. With a plan, a chunk needs one execution instead of about 20 |
| The review's shadow | A copy or a hard link | Rejected. Every merge makes a review due for 90 days |
| | Keep the connection open when a run replaces the file | Chosen |

## Measurements

`late_edit_wait.py` with its defaults: the lookup file, a million rows, 25 laptops with 20,000 edits each, on disk. Headquarters had four cores of its own.
The laptops shared 18 with other tests, at the load shown, so the waits include a slow laptop. Each line is one run, and the changes are cumulative.

| Change | Load | Waits of the first, middle and last laptop | Headquarters until then |
|---|---|---|---|
| Release 0.5.0 | 21 | 119, 142, 114 s | 197 CPU s, 9.1 GB written |
| Key order, fewer reads, polling each second | 30 | 39, 62, 38 s | 112 CPU s, 8.8 GB |
| Reviews on a second worker | 99 | 38, 73, 48 s | 147 CPU s, 13.9 GB |
| Kept rows and the slice, with one yielding correction | 87 | 16, 24, 18 s | 96 CPU s, 12.4 GB |

## Two bugs

| Bug | Cause | Options |
|---|---|---|
| A laptop paused its writes for 12 s without a further late edit | Any confirmation that left an own edit unconfirmed counted as a restart. Headquarters' first run sends such a confirmation, and so does a run that takes only part of a push | Omitting the first would leave the second. The laptop now checks that it has made a used edit since the wait began |
| A corrected row vanished when its author deleted the parent without a cascade | The guard took every DELETE of a parent for a concurrent one | No batch says which corrections its author had. "Dated after the correction" would also keep the child of an offline site's cascade. So the shadow records what is certain: headquarters has its corrections, and an author migrates only with those before its confirmation |

A third site that has seen the row still removes it with the parent, and the row is archived. An exact answer needs each DELETE to name the last correction that its author had applied, which is a new format.

## What remains

- Each run still copies the shadow, and its scattered rows rewrite most pages of three files.
- A laptop merges the migration's residual rows under the write lock, for about 5 s per million rows.
