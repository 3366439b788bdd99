# Fault check of the changes for 0.4.0

A model-run check, independent of the code's authors. It ran while the changes were still landing, so each result holds for its commit only.
**The last checked commit, `85057a39`, failed two of four load runs with finding G.**

## Promises

The rules are described in [the load test's README](../tests/system/generators/load/README.md), and P1 to P9 in the [guarantees](../docs/guarantees.md).

| Promise | Rules |
|---|---|
| P1: a committed edit survives and reaches every replica | `MISSING_TRANSACTION`, `UNSENT_AFTER_ROUND` |
| P2: replicas converge on the result of the merge rules | `MERGE_RESULT`, `FINAL_CONTENTS`, `DIVERGENCE`, `REPAIRED_DIFFERENCE` |
| P3: a held edit applies whole, to its column, within one round | `MERGE_RESULT`, `HELD_AFTER_ROUND` |
| P4: a site reads its own writes | `READ_YOUR_WRITES`, `REGRESSION` |
| P5: a wrong clock is refused, and its edits gain nothing | `CLOCK_REFUSAL`, `MERGE_RESULT` |
| P6: transactions appear whole and in their author's order | `PARTIAL_TRANSACTION`, `PARTIAL_BULK`, `TRANSACTION_ORDER` |
| P7: no edit, migration or node stops sync | `NO_CONVERGENCE`, `PROCESS_EXIT`, `CLIENT_ERROR` |
| P8: only enrolled sites sync, each as itself | `ACCESS`, `REVOKED_ACCESS` |
| P9: lost writes are listed, and a listed conflict is certain | `CONFLICT_*`, `DELETE_UNLISTED`, `DROPPED_UNLISTED`, `INCOMPLETE_ROUND` |
| A migration gives plain SQLite's result for late edits | `CORRECTION_RESULT` |
| A version shows only with its rows, and never above a pin | `MIGRATION_ROWS`, `PIN` |
| Constraints refuse local writes, and merged violations are listed | `CONSTRAINT`, `VIOLATION_LIST`, `INTEGRITY` |
| A local trigger fires once for each net change | `LOCAL_TRIGGER` |

## Method

`run_load.py` runs each site as real processes with real sockets and files, and records every transaction and read. Wrong clocks, days
and power loss are simulated with preloaded libraries. The machine's load average was 60 to 140 on 32 cores, so most runs published fewer
than their eight migrations. Each run that missed the 120 s for convergence had sites that reported a repeated error (E or G).

The load had no migration that reads rows which late edits change. `--corrections` adds chained totals, a lookup table, an extracted
table and a parent's column, and compares the final rows with plain SQLite. It also adds a running sum that local triggers maintain.
The record now counts the paths that ran.

The runs checked 63,272 reads of 20,697 transactions under 866 faults. No read violated `MERGE_RESULT`, `CONSTRAINT`,
`VIOLATION_LIST` or `LOCAL_TRIGGER`, and no round `CLOCK_REFUSAL`. Every run that converged had all transactions and plain SQLite's corrected rows.

## Findings

| | What happened | In 0.3.0 | State at `85057a39` |
|---|---|---|---|
| A | The comparison saw no rows in a correction's envelope, so it repaired sites that had not applied the correction yet (P2) | No corrections | Fixed by `0762d5e7`; absent from the eight later runs with corrections |
| B | A held correction ended the wait of headquarters' earlier transaction for a missing row, so half of it showed (P6) | No corrections | `d3b03274` did not fix it. Fixed by `73f44a57`: the minimal history holds, and the last four runs lack it |
| C | A `duplicate_rows` hint hid the conflict of a DELETE that lost to a REPLACE (P9) | The row is listed | Fixed by `6e6ca515`: the minimal history holds |
| D | A restored laptop listed a false `deleted` conflict for a write that its backup had unsent, and that another site had knowingly overwritten and deleted (P9) | No | The minimal history holds |
| E | Since `6e6ca515`, a received edit of a row with a hint fails in `ConflictRules.findConcurrentDelete`, and the site merges nothing more (P7) | New in that commit | Fixed by `85057a39`: the minimal history and 12 failed seeds pass |
| F | `syncline check` demands a listing of dropped values that headquarters had before the drop, which is no longer the rule | The old rule applied | A fault of the check. Changed by `48ceb423`, and not run again |
| G | With corrections and collected row clocks, two sites of each run held 19,000 to 33,000 edits until the run ended. Depots refuse the row clocks because they "have not yet merged the same edits and migrations" (P3, P7). The edits are listed, and the other sites have them | No corrections | Traded for sync13; see below |
| sync13 | A reader had a row's DELETE, and applied an UPDATE 1.5 s before the INSERT that preceded it (P6) | Known issue | Seen in 1 row, against 56 on 0.3.0 with the same options |
| conf12 | An emptied depot did not list its earlier lost writes (P9) | Known issue | Not checked on that commit |

G is not isolated. Each of the four sites holds late batches as `history`, a batch of headquarters as `missing_row`, and a batch of headquarters
without edits. Similar runs converged on `94564d60` and `dd385c3d`, so the fix of B may have created a cycle of waits.

After this check, the fix of B was narrowed: a correction ends the wait for a row while the site holds a batch that lacks row clocks. Its author, not the
independent check, then ran 94013, 94019 and 95001 (with the options of 94013). All three converged, and all three failed on sync13, with 5, 4 and 13 partial
transactions. The stall was thus traded for a transient answer. Applying the late batch, the waiting batch and the correction in one commit would end both.

To reproduce E, let two laptops each delete one row and insert another offline, and sync them. Then sync a third laptop's offline UPDATE of the deleted row.

Two suffixes misled the diagnosis. B has the symptom of sync13, and my first guess, an INSERT behind a held batch, held in a minimal history.
The evidence was that headquarters had made every affected UPDATE, so the message now names it. C first appeared as conf12, because any log line
with the word "snapshot" counted as a snapshot load.

## Load runs

The paths are: rounds that loaded a snapshot / rounds whose latest merge used the page writer / late edits of corrected inputs / reads with
UNIQUE duplicates / reads that checked local triggers / clock refusals / restamped edits. The first two runs preceded some counters.

| Commit | Seed | Options | Paths | Result |
|---|---|---|---|---|
| `94564d60` | 91004 | `--seconds 120 --devices 5 --writer page --add-faults pin,power,restore_device` | 0 / ? / 0 / ? / ? / 0 / ? | 3 false conflicts (D) |
| `94564d60` | 93301 | `--seconds 150 --add-faults pin,offline,second_sync,command,restore_device,restore_depot,clock` | 0 / ? / 0 / ? / ? / 2 / ? | 1 unlisted DELETE (C) |
| `94564d60` | 94001 | `--seconds 50 --devices 4 --corrections --offline-seconds 25` | 0 / 6 / 115 / 344 / 284 / 0 / 0 | A on 3 sites; B in 2 rows |
| `94564d60` | 94002 | `--seconds 100 --depots 1 --devices 4 --add-faults lose_log,lose_log,pin,restore_device --corrections --offline-seconds 25` | 2 / 1 / 223 / 277 / 564 / 0 / 0 | A on 1 site |
| `94564d60` | 94003 | `--seconds 100 --devices 4 --add-faults pin,restore_depot,empty_depot,clock,join --corrections --offline-seconds 25` | 0 / 10 / 364 / 978 / 504 / 0 / 15 | A on 5 sites; B in 19 rows; conf12 in 21 writes |
| `94564d60` | 94004 | `--seconds 100 --devices 4 --upgrade --previous-migrations --add-faults pin,clock --offline-seconds 25` | 0 / 2 / 0 / 693 / 397 / 1 / 93 | Passed |
| `94564d60` | 94005 | `--seconds 100 --devices 4 --revoke-depot stolen --add-faults pin,pin --corrections --offline-seconds 25` | 0 / 1 / 168 / 340 / 406 / 0 / 0 | A on 1 site; B in 1 row |
| `94564d60` | 94006 | `--seconds 100 --devices 4 --add-faults recover,recover,restore_device,pin,clone --corrections --writer page --offline-seconds 25` | 0 / 6 / 271 / 854 / 531 / 0 / 0 | A on 2 sites |
| `94564d60` | 94007 | `--seconds 100 --devices 4 --add-faults clock,clock,clock_depot,partition --history-seconds 15 --corrections --offline-seconds 40` | 0 / 2 / 352 / 1125 / 542 / 1 / 205 | A on 3 sites; B in 17 rows; C once |
| `dd385c3d` | 94008 | `--seconds 100 --depots 1 --devices 5 --add-faults lose_log,lose_log,offline,power --typed-transforms --offline-seconds 25` | 4 / 4 / 0 / 719 / 453 / 0 / 0 | Passed |
| `dd385c3d` | 94009 | `--seconds 100 --devices 4 --add-faults restore_depot,restore_depot,rollback_depot,power,kill_migrate --corrections --offline-seconds 40` | 0 / 3 / 177 / 1028 / 467 / 0 / 0 | A on 1 site; C once |
| `dd385c3d` | 94010 | `--seconds 100 --devices 4 --add-faults pin,pin,partition --corrections --offline-seconds 30` | 0 / 2 / 237 / 951 / 394 / 0 / 0 | Passed |
| `dd385c3d` | 94011 | `--seconds 110 --devices 4 --days 40 --spare-depots --add-faults offline,pin,join --corrections --offline-seconds 60` | 0 / 8 / 462 / 1029 / 494 / 0 / 0 | A on 6 sites; B in 31 rows |
| `79a1dd07` | 91004 | `--seconds 120 --devices 5 --writer page --add-faults pin,power,restore_device` | 0 / 10 / 0 / 299 / 524 / 0 / 0 | Passed |
| `79a1dd07` | 94012 | `--seconds 100 --devices 4 --add-faults clock,clock,restore_device,restore_device,second_watch,access --revoke-device l1 --offline-seconds 30` | 0 / 3 / 0 / 498 / 414 / 2 / 4681 | Passed |
| `d3b03274` | 94001 | `--seconds 50 --devices 4 --corrections --offline-seconds 25` | 0 / 4 / 113 / 230 / 224 / 0 / 0 | Passed |
| `d3b03274` | 94013 | `--seconds 110 --devices 4 --days 40 --spare-depots --add-faults offline,pin,join --corrections --offline-seconds 60` | 0 / 2 / 293 / 2202 / 943 / 0 / 0 | No convergence (E); B in 2 rows |
| `d3b03274` | 94014 | `--seconds 100 --devices 4 --add-faults clock,clock,clock_depot,partition,pin --history-seconds 15 --corrections --offline-seconds 40` | 0 / 1 / 365 / 1803 / 1105 / 2 / 4931 | No convergence (E); B in 14 rows |
| `d3b03274` | 94015 | `--seconds 100 --devices 4 --add-faults restore_depot,empty_depot,file_depot,file_device,live_restore,command --corrections --files-per-migrate 2 --offline-seconds 40` | 0 / 1 / 206 / 462 / 868 / 0 / 0 | No convergence (E); B in 2 rows |
| `d3b03274` | 94016 | `--seconds 130 --devices 4 --retention-days 0.0002 --spare-depots --add-faults offline,offline,pin,restore_device --corrections --offline-seconds 90` |  | Did not start: the retention must be an integer |
| `d3b03274` | 94017 | `--seconds 100 --devices 4 --slow-devices l1,l2 --link-mbit 2 --payload-bytes 300 --bulk-rate 0.04 --add-faults offline,maintenance --corrections` | 0 / 1 / 348 / 2094 / 956 / 0 / 0 | No convergence (E); B in 15 rows |
| `0.3.0` | 94018 | `--seconds 100 --devices 5 --writer page --faults restore_device,restore_device,restore_device,offline --offline-seconds 30 --fault-interval 1.5` | 0 / 4 / 0 / 385 / 586 / 0 / 0 | sync13 in 56 rows; 1 unlisted conflict |
| `79a1dd07` | 94018 | `--seconds 100 --devices 5 --writer page --faults restore_device,restore_device,restore_device,offline --offline-seconds 30 --fault-interval 1.5` | 0 / 4 / 0 / 521 / 591 / 0 / 0 | 3 false conflicts (D); sync13 in 1 row |
| `85057a39` | 93301 | `--seconds 150 --add-faults pin,offline,second_sync,command,restore_device,restore_depot,clock` | 0 / 17 / 0 / 1135 / 799 / 1 / 254 | Passed |
| `85057a39` | 94013 | `--seconds 110 --devices 4 --days 40 --spare-depots --add-faults offline,pin,join --corrections --offline-seconds 60` | 0 / 3 / 408 / 1964 / 875 / 0 / 0 | No convergence (G) |
| `85057a39` | 94019 | `--seconds 100 --devices 4 --add-faults clock,clock,clock_depot,partition,pin --history-seconds 15 --corrections --offline-seconds 40` | 0 / 3 / 295 / 1152 / 969 / 1 / 4921 | No convergence (G) |
| `85057a39` | 94020 | `--seconds 100 --depots 1 --devices 4 --writer page --add-faults lose_log,lose_log,pin,restore_device --corrections --offline-seconds 25` | 2 / 10 / 260 / 209 / 534 / 0 / 0 | Passed |

## Other runs

| Commit | Command | Result |
|---|---|---|
| `94564d60` | `simulate`, 100 seeds from 4100000 | Passed |
| `dd385c3d` | `simulate`, 150 seeds from 4100100 | Seed 4100172 failed: two of four depots got a flipped bit, and it was not repaired. It also fails on `94564d60`. On 0.3.0 it passes with another history. Not diagnosed; it resembles repair54 |
| `dd385c3d` | `simulate`, 150 seeds from 4100250, page writer forced | Passed |
| `d3b03274` | `simulate`, 200 seeds from 4100400 | Passed, although that commit has B and E |
| `6a253895` | `simulate`, 200 seeds from 4100600 | 12 seeds failed with E |
| `85057a39` | The same 200 seeds | Passed |
| `dd385c3d` | `check local --seed 94100` | Failed: F for 7 values. Two processes also exited with SIGHUP, at the time when the launching shell ended; the next run was detached with `setsid` and had no such exit |
| `6a253895` | `check local --seed 94101` | Failed: F for 13 values |

## Not covered

- Catch-up from changed rows: `changed_row_downloads` was 0 in every run.
- Corrections that conflict with another site's edit, and corrected columns before convergence.
- Recovery of the sites that E stopped. `85057a39` cannot replay their files; the one examined lacks `_syncline_rekeyed`, which was added within the unreleased format.
- Reboots, and a wrong clock at headquarters.
