# Fault check of the speed changes

A model-run check, independent of the code's authors. It ran while the changes were landing, so each result holds for its commit only.
**Few runs used the last checked commit, `63be4f1c`.** Findings D, E and H are open.

## Promises and method

The promises, and the rules that check each, are those of the [first check for 0.4.0](fault-check-0.4.0.md#promises).
New since the [previous one](fault-check-apply-pipeline.md) are the erasure of dropped values before a join, a log prefix before a snapshot,
a faster merge, earlier failover, the watcher's warm-up and delegated rounds, and partitions.

[`run_load.py`](../tests/system/generators/load/README.md) runs real processes, and records every transaction and read. Clocks and power loss are simulated.
Three runs at a time shared five cores of a machine with a load average of 25 to 145, so later runs completed few rounds.

The 13 load runs checked 24,352 reads of 7,057 transactions under 331 faults, and 3 failed.
Every run converged. None lost a transaction, broke a merge rule, or ended with corrected rows that differ from plain SQLite's.
The only one on the last commit published no migration under faults.

## Findings

| | What happened | State |
|---|---|---|
| A | A late UPDATE rotated two independent sets of three UNIQUE values, and a correction yielded for one set. All six writes were listed; the other set alone lists none (mig46) | Fixed by `019fd6b0`. Interleaved and consecutive rotations, and those under a UNIQUE of three columns, list one set |
| B | `simulate --previous-release` failed on every seed. It gives 0.3.0 the current credentials classes, in which `75bf8f85` had renamed a field | Fixed by `db7e7630`. CI now runs the command |
| C | A device showed a restored headquarters' later transactions without three earlier ones, for a second (P6). A batch that `restore` had deferred became the chain head, so nothing ordered its successors after the batches sealed since the restore | Fixed by `b508d7cb`. A minimal history fails on 0.3.0 and `863b7103`, and holds there |
| D | In simulator seed 4300110 of a mixed fleet, a device updated a row that headquarters had deleted. Other sites held the UPDATE as `missing_row`, although they had the INSERT and the DELETE (P7). With a longer drain, headquarters applied it after ten minutes | **Open.** By reading, the cause is a collected row clock with a header before version 3, which has no evidence of what its author had seen |
| E | `sync` on a restored headquarters, beside `serve` and `migrate` and with a depot that had been emptied, ended with `internal failure: java.util.NoSuchElementException`. The fleet converged | Seen once, in seed 97005, without a stack trace. [Fixed in 0.5.0](bugs/sync71-concurrent-corrections.md) |
| F | A JDBC transaction failed with "released the write lock after 2 seconds without a write" | [Documented](../docs/application-guide.md). The load client does not retry it |
| G | `enroll` on a restored headquarters was refused while a voting depot was down | Documented. The harness does not retry it |
| H | At a load average of 140, the pinned device of `ProcessCheckTest` had no audit within the 240 s of the drain (P7). That timeout starts at the planned end of the load, which had continued to three times its usual transactions. The other sites finished 31 s after the last commit | **Open.** Probably an exhausted timeout. The record was not kept, so a stall is not excluded |

C's minimal history has headquarters as the author. Five attempts with a laptop did not reach the fault, probably because a laptop's restore
copies its sealed batches at once. The history hides the `unsent-edits` marker for one start of the server, to make the transfer follow the pull.

## Load runs

The paths are: devices that joined after a `DROP COLUMN` / rounds that loaded a snapshot / `restore` commands / watchers started / late edits of corrected inputs.
The first three runs preceded two of the counters.

A commit with an asterisk was modified: a snapshot could replace a backlog of 200 KB instead of 16 MiB, and each catch-up path logged a line.
In seed 97008 three pulls changed to a snapshot after a log prefix, and one snapshot was merged. In seed 97006 two did, and none was merged.

| Commit | Seed | Options | Paths | Result |
|---|---|---|---|---|
| `48d0fe71` | 97001 | `--seconds 100 --devices 4 --add-faults join,join,restore_depot,empty_depot,restore_device,offline --corrections --offline-seconds 30` | ? / 0 / 1 / ? / 479 | Passed |
| `48d0fe71` | 97002 | `--seconds 100 --depots 1 --devices 4 --writer page --add-faults lose_log,lose_log,pin,power,join --corrections --offline-seconds 25` | ? / 5 / 0 / ? / 312 | Passed |
| `48d0fe71` | 97003 | `--seconds 100 --devices 4 --upgrade --previous-migrations --depot-upgrade-range 0.1,0.4 --add-faults pin,offline,join,partition --offline-seconds 40` | ? / 0 / 0 / ? / 0 | Passed |
| `9f322bc2`* | 97004 | `--seconds 100 --devices 4 --payload-bytes 300 --group-rows 1500 --bulk-rate 0.06 --faults offline,offline,offline,kill,pause,reset,join --offline-seconds 20 --slow-devices l1,l2 --link-mbit 3 --migrations 3` | 2 / 3 / 0 / 6 / 0 | Passed |
| `0431b2f4` | 97005 | `--seconds 100 --devices 3 --faults join,restore_device,restore_device,file_device,recover,empty_depot,restore_depot,pin,offline,kill,command --corrections --offline-seconds 25` | 1 / 0 / 1 / 5 / 239 | **Failed**: C, F and G; E in its log |
| `0431b2f4`* | 97006 | `--seconds 100 --devices 4 --payload-bytes 20 --group-rows 6000 --bulk-rate 0.05 --faults offline,offline,offline,kill,join,cut --offline-seconds 20 --corrections --slow-devices l1,l2 --link-mbit 0.7` | 1 / 0 / 0 / 5 / 262 | **Failed**: F |
| `019fd6b0` | 97007 | `--seconds 100 --devices 3 --faults join,empty_depot,empty_depot,pin,offline,offline,offline,partition --typed-transforms --offline-seconds 60` | 1 / 0 / 0 / 3 / 0 | Passed |
| `019fd6b0`* | 97008 | `--seconds 100 --depots 2 --devices 3 --jdbc l0 --payload-bytes 60 --group-rows 2000 --bulk-rate 0.06 --faults offline,offline,offline,offline,kill,pause --spare-depots --offline-seconds 18 --slow-devices l1 --link-mbit 1 --migrations 3` | 0 / 1 / 0 / 10 / 0 | Passed |
| `863b7103` | 97009 | `--seconds 100 --devices 3 --jdbc l0 --faults command,command,restore_depot,empty_depot,pause,pause,cut,kill,second_watch,offline --corrections --offline-seconds 25` | 0 / 0 / 0 / 8 / 233 | Passed |
| `47283af1` | 97010 | `--seconds 100 --devices 4 --jdbc l0 --faults second_sync,second_sync,second_sync,second_watch,kill,terminate,pause,cut,clock,pin,power,command,offline --offline-seconds 15` | 0 / 0 / 0 / 7 / 0 | **Failed**: F |
| `b508d7cb`* | 97011 | `--seconds 100 --depots 2 --devices 3 --jdbc l0 --faults delegate,delegate,delegate,delegate,kill,pause,cut,clock,pin,offline --offline-seconds 12 --fault-interval 1.2` | 0 / 0 / 0 / 6 / 0 | Passed |
| `b508d7cb` | 97012 | `--seconds 90 --devices 3 --jdbc none --embedded none --faults kill,pause,cut,join,restore_depot,restore_depot,empty_depot,restore_device,restore_device,offline,command --corrections --offline-seconds 25` | 0 / 0 / 1 / 3 / 54 | Passed |
| `63be4f1c` | 97013 | `--seconds 80 --depots 2 --devices 3 --jdbc none --embedded none --faults kill,pause,cut,restore_depot,empty_depot,restore_device,restore_device,offline,delegate --migrations 3 --corrections --offline-seconds 20` | 0 / 0 / 1 / 4 / 0 | Passed |

## Other runs

| Commit | Command | Result |
|---|---|---|
| `48d0fe71` | `check local` with the plan of `ProcessCheckTest`, twice | Passed |
| `48d0fe71` | `simulate`, 40 seeds from 4300000 | Passed; 142 rounds loaded a snapshot |
| `48d0fe71` | `check local --seed 97101 --previous-release` 0.3.0 | Passed |
| `9f322bc2` | `differential.py`, small and medium, 3 seeds from 97200, with `corrections watch restore late-values` | Passed; one history caught up from changed rows |
| `0431b2f4`, `019fd6b0` | `ProcessCheckTest` | Passed |
| `0431b2f4` | `simulate --previous-release` 0.3.0, 20 seeds from 4300100 | **Failed**: all seeds (B) |
| `019fd6b0` | `simulate`, 40 seeds from 4300200 | Passed |
| `019fd6b0` | `check local --seed 96104 --previous-release` 0.3.0 | Passed under the replaced rule. It failed in the previous check |
| `db7e7630` | `simulate --previous-release` 0.3.0, 25 seeds from 4300100 | **Failed**: seed 4300110 (D). Alone, it fails on `47283af1` and passes on `35fe1350`, whose schedule can differ |
| `db7e7630` | `differential.py`, medium, 3 seeds from 97210, with `corrections watch pin transform-chain` | Passed; one history caught up from changed rows |
| `47283af1` | Seed 4300110 with 60 drain passes instead of 24 | **Failed**: one device's round did not apply the UPDATE 17 s after headquarters had (D, P3) |
| `47283af1` | `check local --seed 97102 --bulk-rows 3000 --history-seconds 10` | Passed; 812 transactions applied after a collection |
| `b508d7cb` | `simulate`, 40 seeds from 4300300 | Passed |
| `b508d7cb` | `ProcessCheckTest` | **Failed** (H) |
| `63be4f1c` | `simulate`, 25 seeds from 4300400 | Passed |
| `63be4f1c` | `simulate --partitioned`, 10 seeds from 4300500 | Passed |
| `63be4f1c` | `check local --seed 97103 --seconds 40 --drain-timeout 240 --previous-release` 0.3.0 | Passed |

## Replaced tests

| Test | As strict as before? |
|---|---|
| `CatchUpChoiceTest` | Yes. Only the minimum backlog changed |
| `restored_laptop_order_after_pruning.py` | Yes. It still fails on 0.2.0, which has the bug |
| `OldApplicationTest`, `LocalObjectMigrationTest`, `ConstraintsTest` | Yes. They assert the changed behaviour in more cases |
| `StormReportTest`, `storm_rehearsal.py` | Yes. Every measured laptop must now reach the common digest |
| `DroppedValueRuleTest` | Stricter for a value's author. Weaker for other sites, including headquarters: they need not list a value that is older than their last snapshot |
| `DifferentialTest`, `UniqueDifferentialTest` | Stricter for most tables. Weaker where a key that is not the rowid declares an action: any INSERT may fail with the error for two matching rows. Both also accept the extended code of UNIQUE for a duplicate key |

## Not covered

- Catch-up from changed rows under faults. Only the differential reached that path.
- Partitioned fleets of real processes, and the large and huge sizes of the differential.
- The record does not show whether a watcher or the command itself ran a round of the `delegate` fault.
- Whether erased values are absent from a joined site's files. The runs check its rows only.
