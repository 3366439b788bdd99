# Final fault check of 0.4.0

A model-run check, independent of the code's authors. Every run used new seeds and `1a21d460`, the commit that added `possibly_missed`.
The promises and their rules are those of the [first check](fault-check-0.4.0.md#promises).

**The check is incomplete: 200 of the planned 1,000 simulator seeds finished, and 2 of them failed.** All seven completed runs of real processes passed.
The runs had 25 minutes on a shared machine with a load average of 110 to 165.

## Findings

Both repeat when the seed runs alone, and neither is fixed.

| | Command | What happened | Cause |
|---|---|---|---|
| A, silent | `simulate --partitioned --first-seed 5501005 --seeds 1` | A clone deleted and inserted a row. Another clone inserted and updated it 7 ms later, and won. The first did not list its lost value (P9). The sites converged | Not isolated. It resembles the [documented case](../docs/conflicts.md#what-is-not-listed) of simultaneous writes by copies of one site, where the other copy overwrites its own write |
| B, stuck | `simulate --previous-release build/releases/0.3.0/build/runtime --first-seed 5502033 --seeds 1` | Headquarters held a device's UPDATE as `missing_row`, and the four edits after it, until the drain ended five minutes later (P1, P2, P7). Another depot showed them | Probably sync70: another device had deleted the row, a site still ran 0.3.0, and devices collected clocks after 2 s. The row's INSERT also came from a depot that was then revoked. Whether the hold ends after ten minutes was not tested |

## Recorded runs

The four completed runs of [`run_load.py`](../tests/system/generators/load/README.md) checked 10,256 reads of 2,182 transactions under 138 faults.
The paths are: migrations / rounds that loaded a snapshot / `restore` commands / page writer rounds / late edits of corrected inputs.

| Seed | Options | Paths | Result |
|---|---|---|---|
| 98001 | `--seconds 150 --devices 3 --faults kill,pause,cut,restore_depot,empty_depot,restore_device,offline,join --corrections --offline-seconds 25` | 3 / 0 / 1 / 6 / 252 | Passed |
| 98002 | `--seconds 130 --depots 1 --devices 3 --writer page --faults kill,pause,cut,lose_log,lose_log,restore_device,pin,power,join,offline --corrections --offline-seconds 25` | 4 / 7 / 0 / 12 / 311 | Passed |
| 98003 | `--seconds 130 --devices 4 --upgrade --previous-migrations --depot-upgrade-range 0.3,0.6 --add-faults pin,pin,offline,offline,partition --offline-seconds 40` | 3 / 0 / 0 / 3 / 0 | Passed |
| 98004 | `--seconds 150 --devices 3 --faults kill,pause,cut,restore_depot,empty_depot,restore_device,delegate,partition --typed-transforms` | 4 / 0 / 4 / 5 / 0 | Passed |
| 98005 | `--seconds 170 --depots 4 --devices 3 --dead-depot --spare-depots --days 40 --retention-days 1` | | Stopped without a result |

In seed 98003, 0.3.0 created the fleet and published two migrations. Each site's last read before its upgrade had these counts:

| Site | `l2` | `l0` | `d2` | `d1` | `hq` | `l3` | `l1` |
|---|---|---|---|---|---|---|---|
| Unsent edits | 129 | 127 | 73 | 19 | 4 | 6 | 361 |
| Held edits | 0 | 0 | 0 | 0 | 0 | 26 | 0 |

## Other runs

| Command | Result |
|---|---|
| `check local --seed 98101 --drain-timeout 240 --previous-release` 0.3.0 | Passed: 951 transactions, 1,799 reads, 8 upgrades, 8 kills, 5 pauses, 3 restores, 1 emptied depot |
| `check local --seed 98102 --drain-timeout 240` | Passed: 618 transactions, 1,008 reads, 10 kills, 9 pauses, 4 restores, 1 emptied depot |
| `simulate`, 100 seeds from 5500000 | Passed |
| `simulate --partitioned`, 50 seeds from 5501000 | **Failed**: seed 5501005 (A) |
| `simulate --previous-release` 0.3.0, 50 seeds from 5502000 | **Failed**: seed 5502033 (B) |
| `simulate`, 50 seeds from 5500100; `--partitioned`, 50 from 5501050 | Stopped without a result. The other 700 plain seeds did not start |
| `differential.py --sizes large`, seed 98200 | Passed, with catch-ups from changed rows and from snapshots |
| The same, seed 98201 | Stopped without a result. Two histories with `--features` did not start |

## Review of the last twelve commits

These verdicts come from reading the code and tests.

| Question | Verdict |
|---|---|
| Is [an upsert with an OR clause on an exempt row](../docs/constraints.md#upserts-and-exempt-rows) a limit? | **For plain clients, yes**: a trigger cannot see the upsert clause, and the manual names the precaution. **For the JDBC driver and `syncline sql`, no**: they have the statement's text, and could refuse it. Under `OR REPLACE` the exempt row is deleted without an error, where SQLite updates it. `ExemptRowDifferentialTest` accepts either result, so it bounds the difference but does not show that it is unavoidable |
| Has mig46 ended? | Yes. Only a write that alone changes a lost value is listed by the search as `missed_migration`, and `possibly_missed` makes no false claim. Tests cover every split of up to 8 writes, and a group of 9. A group above 8 can still list writes that are in effect, as the manual says |
| Are the changed tests as strict as before? | Yes. One assertion was removed, the 180 points of the admin page's old chart. The new chart's test asserts 144 points and the slowest device |

## Not covered

- Under faults on real processes: catch-up from changed rows, a depot's snapshot download, and partitioned fleets.
- Corrections at the differential's large size.
