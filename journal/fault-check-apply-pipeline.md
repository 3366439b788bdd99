# Fault check of the apply pipeline

A model-run check, independent of the code's authors. It ran while the changes were landing, so each result holds for its commit only.
**On the last checked commit, `35fe1350`, `check local` with an upgrade from 0.3.0 failed (G), as did one of 60 simulator seeds (F).** Its two load runs passed.

## Promises and method

The promises, and the rules that check each, are those of the [previous check](fault-check-0.4.0.md#promises).
New since then are the batch scheduler, corrections that yield to the new schema, clock evidence, capture, restore and join on the
rebuild pipeline, predecessor evidence, closed streams, truncation beside a dead depot, voter changes and the comparison with headquarters.

[`run_load.py`](../tests/system/generators/load/README.md) runs real processes, and records every transaction and read. Clocks, days and power loss
are simulated. It now counts the reasons for held batches, truncated streams and depots' snapshots, and `--dead-depot` stops one depot until the load ends.
The suffixes `:sync13` and `:conf12` are gone. They were only labels: such a run already failed.

The 37 load runs checked 75,890 reads of 28,572 transactions under 1,183 faults, and 5 failed. Every run converged. None lost a transaction,
broke a merge rule, or ended with corrected rows that differ from plain SQLite's. No site on the new code showed a partial transaction;
the previous check's seeds 94013, 94019 and 95001 had 5, 4 and 13. The load average was 100 to 200 on 32 cores, so most runs published fewer than
their eight migrations under faults. A seed does not fix the scheduling, so the minimal histories are the evidence for the fixes, not the repeated seeds.

## Findings

| | What happened | On 0.3.0 | State at `35fe1350` |
|---|---|---|---|
| A | `restore` copied the laptop's batch, which was held for a missing row. A snapshot then brought that batch and the write that beat it. The lost write was not listed, and no period was named (P9) | Holds | Fixed by `44da610d` |
| B | A DELETE that lost to a REPLACE by another copy of the same site was not listed (P9) | Fails | The minimal history is fixed by `93105134`. Other orders remain, as conf63 |
| C | As in A, but two later writes of the column applied first, and then the held batch did. Its lost write was not listed (P9) | Holds | Fixed by `1fdb92db` |
| D | In one read after `restore`, a laptop showed four of its own transactions without their UPDATE of a row that the backup lacked (P6) | That laptop still ran 0.3.0 | Not seen after a restore by the new code |
| E | Restored laptops did not list lost writes after the only depot had lost its log. All 13 were inside the period that `status` named | Not run | A [documented limit](../docs/guarantees.md#where-the-promises-end), which the check does not exempt |
| F | Simulator seed 4200158: a laptop inserts a row, is cloned, and deletes the row before it syncs. The clone sends the INSERT, and the laptop lists it as a `deleted` conflict (P9). Two depots are revoked meanwhile | Not run | **Open**, and not minimized. The seed also fails without these changes |
| G | `check local --seed 96104`, upgrading from 0.3.0, reported `EDIT_ACCOUNTING`: an upgraded device did not list 28 values of three other sites that arrived after their column was dropped (P1, P3). Headquarters' audit has all 28, and their authors' audits have none. Headquarters was restored twice, and one author never upgraded | Not run | **Open**, and not isolated: the fault may be in the product or in the check. It was [later traced to the check](erasure-at-the-sender.md#who-lists-a-late-value) |

A, B and C were reduced to deterministic scripts with controls. That C's script has the cause of its two load runs is inferred from their records.
Two guesses for C were wrong, because their scripts held: that the search of a depot's log omits a write whose winners the log lacks, and that
edits which `restore` defers lose unlisted.

## Load runs

The paths are: snapshots that a round loaded or a lagging depot requested / `restore` and `recover` commands / reads while a batch was held as `missing_row` /
as `history` / late edits of corrected inputs / restamped edits. The first three runs preceded some counters.
Every `join` also loads a snapshot; there were 265. In each run with `--dead-depot`, headquarters truncated its log and a depot requested a snapshot.
Seed 96010 ended with 11 membership entries for nine depots.

| Commit | Seed | Options | Paths | Result |
|---|---|---|---|---|
| `d0c4af10` | 94013 | `--seconds 110 --devices 4 --days 40 --spare-depots --add-faults offline,pin,join --corrections --offline-seconds 60` | ? / 0 / ? / ? / 343 / 0 | Passed |
| `d0c4af10` | 94019 | `--seconds 110 --devices 4 --days 40 --spare-depots --add-faults offline,pin,join --corrections --offline-seconds 60` | ? / 0 / ? / ? / 399 / 0 | Passed |
| `d0c4af10` | 95001 | `--seconds 110 --devices 4 --days 40 --spare-depots --add-faults offline,pin,join --corrections --offline-seconds 60` | ? / 0 / ? / ? / 603 / 0 | Passed |
| `d0c4af10` | 96001 | `--seconds 100 --devices 4 --upgrade --previous-migrations --add-faults pin,clock,offline --offline-seconds 25` | 0 / 0 / 0 / 0 / 0 / 4645 | Passed |
| `d0c4af10` | 96005 | `--seconds 170 --depots 4 --devices 3 --dead-depot --spare-depots --days 40 --retention-days 1 --add-faults offline,offline --corrections --offline-seconds 120` | 1 / 0 / 49 / 54 / 649 / 0 | Passed |
| `d0c4af10` | 96002 | `--seconds 100 --devices 4 --add-faults restore_depot,empty_depot,empty_depot,restore_device,join,recover --corrections --offline-seconds 25` | 0 / 3 / 4 / 0 / 164 / 0 | Passed |
| `9ca95ca5` | 96003 | `--seconds 100 --depots 1 --devices 4 --writer page --add-faults lose_log,lose_log,pin,restore_device --corrections --offline-seconds 25` | 4 / 1 / 21 / 0 / 243 / 0 | **Failed**: 9 unlisted writes (A) |
| `9ca95ca5` | 94019 | `--seconds 100 --devices 4 --add-faults clock,clock,clock_depot,partition,pin --history-seconds 15 --corrections --offline-seconds 40` | 0 / 0 / 42 / 295 / 205 / 4940 | Passed |
| `9ca95ca5` | 96004 | `--seconds 100 --devices 4 --jdbc l1,l2 --embedded l2 --add-faults clock,clock,power,kill_client --typed-transforms --offline-seconds 25` | 0 / 0 / 0 / 0 / 0 / 9354 | Passed |
| `9ca95ca5` | 96006 | `--seconds 100 --devices 4 --days 40 --add-faults restore_device,restore_device,clone,file_device,file_depot,live_restore,rollback_depot --offline-seconds 30` | 0 / 6 / 70 / 112 / 0 / 0 | **Failed**: 1 unlisted DELETE (B) |
| `9ca95ca5` | 96007 | `--seconds 100 --devices 4 --upgrade --previous-migrations --depot-upgrade-range 0.2,0.6 --add-faults pin,restore_device,offline,partition --offline-seconds 40` | 0 / 1 / 67 / 0 / 0 / 0 | **Failed**: 4 partial transactions on a 0.3.0 site (D) |
| `9ca95ca5` | 96008 | `--seconds 100 --depots 4 --devices 3 --revoke-depot stolen --add-faults pin,pin,command --corrections --offline-seconds 25` | 2 / 0 / 0 / 0 / 250 / 0 | Passed |
| `bd8f01a7` | 96009 | `--seconds 100 --devices 5 --writer page --faults restore_device,restore_device,restore_device,offline,partition --offline-seconds 30 --fault-interval 1.5` | 0 / 7 / 17 / 0 / 0 / 0 | Passed |
| `bd8f01a7` | 96010 | `--seconds 100 --depots 9 --devices 2 --client-interval 1.5 --faults kill,terminate,pause,cut,cut,restore_depot,restore_depot,empty_depot,kill_migrate --keep` | 0 / 0 / 27 / 0 / 0 / 0 | Passed |
| `bd8f01a7` | 96011 | `--seconds 100 --devices 3 --faults empty_depot,recover,file_device,command,kill,offline,join --corrections --offline-seconds 25` | 0 / 0 / 0 / 10 / 319 / 0 | Passed |
| `bd8f01a7` | 96012 | `--seconds 100 --devices 4 --slow-devices l1,l2 --link-mbit 2 --payload-bytes 300 --bulk-rate 0.04 --add-faults offline,maintenance,pin_depot,second_sync --corrections` | 0 / 0 / 46 / 0 / 404 / 0 | Passed |
| `e2ff3134` | 96013 | `--seconds 100 --devices 3 --faults recover,recover,restore_depot,restore_depot,kill,offline,pin --corrections --offline-seconds 25` | 0 / 7 / 183 / 0 / 187 / 0 | Passed |
| `e2ff3134` | 96014 | `--seconds 110 --devices 4 --upgrade --previous-migrations --depot-upgrade-range 0.1,0.4 --days 40 --add-faults pin,offline,offline,partition --offline-seconds 60` | 0 / 0 / 31 / 66 / 0 / 0 | Passed |
| `e2ff3134` | 96015 | `--seconds 100 --depots 1 --devices 4 --add-faults lose_log,lose_log,offline,offline,pin,power --typed-transforms --offline-seconds 25` | 9 / 0 / 0 / 0 / 0 / 0 | Passed |
| `e2ff3134` | 96016 | `--seconds 100 --devices 4 --faults partition,partition,offline,pin,pause,kill --history-seconds 15 --corrections --writer page --offline-seconds 40` | 0 / 0 / 622 / 615 / 339 / 0 | Passed |
| `e2ff3134` | 96017 | `--seconds 100 --devices 4 --add-faults clock,clock,second_watch,access --revoke-device l1 --offline-seconds 30` | 0 / 0 / 0 / 0 / 0 / 4744 | Passed |
| `62f6abb7` | 96003 | `--seconds 100 --depots 1 --devices 4 --writer page --add-faults lose_log,lose_log,pin,restore_device --corrections --offline-seconds 25` | 4 / 1 / 0 / 0 / 333 / 0 | Passed |
| `62f6abb7` | 96018 | `--seconds 100 --devices 3 --faults empty_depot,empty_depot,restore_depot,restore_device,restore_device,offline,command --corrections --jdbc l0,l1 --payload-bytes 1500 --group-rows 500 --offline-seconds 25` | 0 / 7 / 0 / 6 / 51 / 0 | Passed |
| `62f6abb7` | 96019 | `--seconds 100 --depots 1 --devices 4 --faults lose_log,restore_device,restore_device,offline --offline-seconds 25` | 7 / 7 / 44 / 0 / 0 / 0 | **Failed**: 15 unlisted writes (2 C, 13 E) |
| `62f6abb7` | 96020 | `--seconds 170 --depots 4 --devices 3 --dead-depot --spare-depots --days 80 --retention-days 1 --add-faults offline,offline,pin --corrections --offline-seconds 160` | 2 / 0 / 14 / 87 / 640 / 0 | Passed |
| `62f6abb7` | 96021 | `--seconds 100 --devices 4 --upgrade --previous-migrations --depot-upgrade-range 0.1,0.3 --faults restore_depot,empty_depot,join,kill,pause,offline,offline,pin --offline-seconds 50` | 0 / 1 / 104 / 0 / 0 / 0 | Passed |
| `62f6abb7` | 96022 | `--seconds 100 --devices 4 --days 40 --faults restore_device,restore_device,offline,power,pin,partition --corrections --typed-transforms --offline-seconds 40` | 0 / 6 / 7 / 63 / 235 / 0 | Passed |
| `62f6abb7` | 96023 | `--seconds 100 --devices 4 --faults restore_device,restore_device,offline,kill,empty_depot --offline-seconds 25` | 0 / 8 / 0 / 0 / 0 / 0 | **Failed**: 1 unlisted write (C) |
| `016ade0b` | 96024 | `--seconds 110 --devices 4 --days 40 --spare-depots --add-faults offline,pin,join --corrections --offline-seconds 60` | 0 / 0 / 103 / 110 / 313 / 0 | Passed |
| `016ade0b` | 96025 | `--seconds 100 --devices 4 --upgrade --previous-migrations --add-faults pin,clock,offline,partition --offline-seconds 40` | 0 / 0 / 43 / 0 / 0 / 151 | Passed |
| `016ade0b` | 96026 | `--seconds 100 --depots 1 --devices 4 --writer page --add-faults lose_log,lose_log,pin,power --corrections --offline-seconds 25` | 6 / 0 / 1 / 0 / 274 / 0 | Passed |
| `016ade0b` | 96027 | `--seconds 100 --devices 4 --faults restore_depot,empty_depot,restore_device,recover,clock,kill,pause,cut --corrections --offline-seconds 25` | 0 / 6 / 9 / 32 / 205 / 222 | Passed |
| `016ade0b` | 96028 | `--seconds 170 --depots 4 --devices 3 --dead-depot --spare-depots --days 80 --retention-days 1 --add-faults offline,offline,pin --corrections --offline-seconds 160` | 3 / 0 / 19 / 17 / 728 / 0 | Passed |
| `016ade0b` | 96029 | `--seconds 100 --devices 4 --add-faults clock,clock,clock_depot,partition,pin --history-seconds 15 --corrections --offline-seconds 40` | 0 / 0 / 367 / 373 / 239 / 483 | Passed |
| `3871885e` | 96030 | `--seconds 100 --devices 4 --upgrade --previous-migrations --depot-upgrade-range 0.1,0.4 --days 40 --add-faults pin,offline,offline,partition --offline-seconds 60` | 0 / 0 / 43 / 141 / 0 / 0 | Passed |
| `35fe1350` | 96023 | `--seconds 100 --devices 4 --faults restore_device,restore_device,offline,kill,empty_depot --offline-seconds 25` | 0 / 7 / 0 / 0 / 0 / 0 | Passed |
| `35fe1350` | 96031 | `--seconds 100 --devices 4 --days 40 --spare-depots --add-faults offline,pin,join,restore_depot --corrections --offline-seconds 60` | 0 / 1 / 7 / 23 / 366 / 0 | Passed |

## Other runs

| Commit | Command | Result |
|---|---|---|
| `d0c4af10` | `simulate`, 60 seeds from 4200000 | Passed; 142 rounds loaded a snapshot |
| `9ca95ca5` | `check local --seed 96100` | Passed |
| `9ca95ca5` | `check local --seed 96101 --previous-release` 0.3.0 | Passed |
| `62f6abb7` | `simulate --previous-release` 0.3.0, 30 seeds from 4200060 | Passed. An earlier attempt named the wrong directory and did not start |
| `016ade0b` | `simulate`, 60 seeds from 4200100 | **Failed**: seed 4200158 (F). Alone, it also fails on `d0c4af10` and `3871885e` |
| `016ade0b` | `check local --seed 96102 --previous-release` 0.3.0 | Passed |
| `016ade0b` | `check local --seed 96103` | Passed |
| `35fe1350` | `simulate`, 60 seeds from 4200158 | **Failed**: seed 4200158 (F) |
| `35fe1350` | `check local --seed 96104 --previous-release` 0.3.0 | **Failed** (G) |
| `35fe1350` | The minimal histories of A, B and C | Hold |

## Not covered

- Catch-up from changed rows: `changed_row_downloads` was 0 in all runs together.
- The record has no counter for commits of a dependency cycle, withheld corrections, checkpoints of closed streams or comparisons with headquarters.
  The corrected tables' authors edit only their own rows.
- Reboots, sleep and slewing as clock evidence, a wrong clock at headquarters, and a full disk.
