# Final fault check of 0.5.0

A model-run check on one 32-core machine, with new seeds. Most runs shared it with CI, at a load average of 100 to 140, so their times are no benchmarks.

**Five of 1,000 simulator seeds failed, and one of five recorded loads reported a violation.** Every other run of real processes passed.

| Commit | Checked by | Later changes to the product |
|---|---|---|
| `5b0a12ce` | The 1,000 seeds | The check of a corrupt shadow replica |
| `8faf1843` | The runs of real processes | Withdrawn ballots in a restore, a replaced `data.db`, and the search for lost writes |
| `e0fe1b31` | 100 further seeds, and load 71010 | None |

## Simulator

| Fleet | Seeds | Edits | Failed |
|---|---|---|---|
| Plain | 400 from 61000 | 22,326 | **61046** (seed5), **61293** (seed6) |
| Partitioned | 300 from 62000 | 16,846 | **62076** (seed4), **62078** (sync18) |
| From 0.4.0 | 200 from 63000 | 11,440 | None |
| From 0.3.0 | 100 from 64000 | 5,564 | **64088** (a fault of the simulator) |
| Plain and partitioned, at `e0fe1b31` | 60 from 65000, and 40 from 66000 | | None |

[Their causes](bugs/seed4-to-seed6-simulator-seeds.md) are analysed, and none is fixed. Earlier runs, on earlier commits:

- At `bef1609c`, 120 plain seeds from 41000 and 40 seeds with 0.4.0 from 43000 passed, and 40 seeds with 0.3.0 did not finish.
  Of 100 partitioned seeds from 42000, **42047 and 42088** ended with a held `predecessor`. By their traces, both are seed1.
- At `b309a8be`, 160 seeds from 51000, 52000 and 53000 passed.

## Recorded runs

The [load generators](../tests/system/generators/load/README.md) name their rules and paths.

| Command | What ran | Result |
|---|---|---|
| `run_load.py 71001 --seconds 120 --devices 3 --add-faults pin,restore_device,clock,partition` | 34,409 edits, 1,675 reads, 49 faults, 6 migrations, 124 restamped edits | Passed |
| `run_load.py 71002 --seconds 120 --devices 3 --corrections --faults kill,pause,cut,restore_depot,empty_depot,restore_device,offline,join --offline-seconds 25` | 42,828 edits, 2,009 reads, 34 faults, 8 migrations, 322 late edits of corrected inputs | **`HELD_AFTER_ROUND`, once** |
| `run_load.py 71010 --seconds 100 --devices 3 --faults kill,restore_depot,empty_depot,restore_device,file_device,join,offline,kill_migrate` | 53,036 edits, 2,290 reads, 51 faults, 6 migrations, 2 restores | Passed |
| `run_partitions.py 71003` | 482 transactions, 13 faults, 39 corrected rows | Passed |
| `run_partitions.py 71004 --faults subscribe,offline,migrate,restore_laptop,lose_depot_disk,advance_days,wrong_clock` | 507 transactions, 29 faults, 5 migrations, 7 restores | Passed |

In 71002, a laptop ended one round with edits held as `correction`, `missing_row` and `predecessor`, and the fleet converged later. The checker accepts a
wait for a correction only without `missing_row`. Probably an UPDATE awaited a row of a held late batch. That was not confirmed, and the checker is unchanged.
No run of `run_load.py` loaded a snapshot in a round.

## Upgrades under load

| Command | Unsent and held edits, and uncorrected transactions, at the upgrade | Result |
|---|---|---|
| `run_upgrade.py 71005 --old-release 0.4.0` | 116, 339, 27 | Passed |
| `run_upgrade.py 71006 --old-release 0.3.0` | 115, 254, 21 | Passed |
| `run_upgrade.py 61 --old-release 0.3.0 --faults restore`, at `b309a8be` | 217, 462, 47 | **Failed**: every site held 5 edits at the end, probably [ops1](bugs/ops1-restored-site-seals-at-old-level.md) |

## Scenarios

| Command | Result |
|---|---|
| `bench storm rehearse --kill-depot` | 3 depots and 75 laptops, five of them real. The contents were right, and no save failed |
| `bench replay --seed 71007 --repeats 1` | 2 million held edits in 7.5 s. The contents were right |
| `generators/large_fleet`, 24 depots for 150 s, seed 71009 | 384 acknowledged transactions, 6 kills and a migration. All depots had every row and one digest |
| `differential.py --sizes large`, seeds 71008 and 71009 | Passed |

CI covers the fast tablet (`tests/system/clocks`), the files of earlier releases, the README's commands in a fresh clone, and the archive outside the checkout.
More than 24 depots may fit on the machine; that was not tried.
