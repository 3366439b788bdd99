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

The second worker shortened no wait by itself, in a run at three times the load, and its searches wrote more. It matters once runs are short, because a review reads every sent correction.
With the slice, the search for discarded values ended 81 s after the last laptop had migrated. About 5 s of each wait is the laptop's own migration.

| Further runs with the slice | Load | Result |
|---|---|---|
| One laptop with 2,000 late edits, whose technician saves a job every 5 s | Over 130 | It migrated after 11 s, and the slowest save took 3.8 s |
| The extraction file, while four test processes shared headquarters' cores | 137 | 43, 63 and 32 s; 91 CPU s. The search ended 132 s later, and wrote 21 GB |

In one process, a sliced run of 20,000 edits on a million rows took 1.6 to 2.1 s and 2.3 to 3.0 CPU s once the JVM was warm, and the twelfth was no slower than the fourth. It wrote 430 MB.
30% of the samples were checkpoints with an fsync, which `WalManager` ran after each merge into a disposable copy. Copies now bypass it; the gain of that alone was not measured, because the disk was saturated.
A warm run of 2,000 edits still took 1.1 s and wrote 140 MB, mostly for the copy of the shadow.

## Evidence that results are unchanged

| Check | Result |
|---|---|
| `FastCorrectionTest`, 282 seeds | About 5,700 fast runs, 2,500 of them slices; none was reported as different |
| The same test with four deliberate bugs: copied rows not deleted, no children of an edited parent, watched rows not guarded, uncorrected rows not merged | Each was detected in 16 seeds, by 1 to 7 of them, and each within the first 12 |
| The JUnit tests of `planner.correction` with `verified_slices`, except those of the write pause, old applications, open bugs and uncorrected files | All pass |
| The scripts of `corrections/` with the second worker | 111 hold, and 9 fail as their known issues say |
| The scripts of `corrections/` and `migrations/` with `verified_slices` | All 111 of `corrections/` without a known issue hold. So do the 75 of `migrations/` that were run; the others were not |

A fast run leaves to the review the sent edits that only a new write on the new schema affects, so the comparison tolerates such rows while a review is due. Two thirds of the seeds review before each run, and tolerate nothing.

The test first required a further full run to change nothing. That failed in 3 of 160 seeds, and equally without the cache. All three had two pending files: once the run inserted a copied row that had been omitted, and twice the listed writes grew.
So a review does not request every run that would change something. Their causes were not traced. The test now repeats the run with the cache first.

## Two bugs

| Bug | Cause | Options |
|---|---|---|
| A laptop paused its writes for 12 s without a further late edit | Any confirmation that left an own edit unconfirmed counted as a restart. Headquarters' first run sends such a confirmation, and so does a run that takes only part of a push | Omitting the first would leave the second. The laptop now checks that it has made a used edit since the wait began |
| A corrected row vanished when its author deleted the parent without a cascade | The guard took every DELETE of a parent for a concurrent one | No batch says which corrections its author had. "Dated after the correction" would also keep the child of an offline site's cascade. So the shadow records what is certain: headquarters has its corrections, and an author migrates only with those before its confirmation |

A third site that has seen the row still removes it with the parent, and the row is archived. An exact answer needs each DELETE to name the last correction that its author had applied, which is a new format.

`WritePauseTest` failed once on a loaded machine, because the pause's timeout ran on real time while the test simulated its clock. It now runs on the replica's clock.

## What remains

| Subject | State |
|---|---|
| The default | The cache is off until every script of `corrections/` and `migrations/` has held with it. The plan of `migrate` should then print the obstacle that `SliceProof` names, and the manual the disk space of the kept rows |
| The shadow in place | Each run still copies and fsyncs the shadow. In place, it needs WAL mode, a copy for each review, and changes to backups |
| Bytes written | 16,000 scattered rows change most pages of a million-row table, in three files and through their WALs. 5 GB for 100 laptops needs fewer runs or kept rows that stay in memory |
| The laptop | It merges the residual rows under the write lock, for about 5 s per million rows, and waits one more run for the other laptops' edits that it has applied. The ten minutes before a write pause remain |
| The searches | Each experiment still copies the shadow and runs the whole file, which takes about 27 s for an extraction of a million rows |
| Files without a slice | Rebuilds, DELETEs, totals, lookups by a UNIQUE column, and an UPDATE of a table with a trigger |
| Not measured | 100 laptops, five million rows, the kept rows without the slice, and a storm with many depots |
