# Review of the remaining limits of 0.4.0

A limit needs two histories that leave the same evidence however much Syncline records, or the same harm in plain SQLite.
A test must run both, and show that the user is told and that no value is destroyed unlisted. After the [first review](review-0.4.0.md), the authors
proposed narrower limits. A model-run review, independent of the authors, read each with its test and tried to break it. It did not run those tests.

## Agreed

| Limit | Why |
|---|---|
| clock9 in a virtual machine | A step and a pause leave the same readings. The script compares the evidence, and finds the losing write listed |
| clock44's other history | A paused depot and a device that resumes fast differ only by a third clock. The limit needs both machines to reboot |
| clock41 if every depot reboots | No clock survives to tell the histories apart. The move is listed as `measured`, not as `estimated` |
| file56 if no Syncline code ran | The damage has destroyed the only record of the time. The site warns and lists the value |
| sync13 if the INSERT is lost or revoked | Whether it returns is unknown, and waiting can stop the author for ever. The update is listed as `lost_row` |
| conf12 if no log has the writes | By default the log outlasts the conflict list. Both histories run, and `status` names the period |
| admin6, the fork itself | Headquarters has the same files and answers in both histories |
| local43 if triggers need every wait of a cycle | A trigger fires once for each net change, and none of the six orders is right in plain SQLite. The firing is listed |
| file32 during a commit | The script loses the same commit in plain SQLite, where nothing reports it |
| rule15 for VIRTUAL columns | The script gets the same error from a plain file. It does not run the case of a row that a local client of another version wrote |

It also agreed to the refusals for file24, repair22, local34, cap13 and cap22, whose tests follow the named way to the right result, and to raising the pin for admin5:
the forged rows go, unsent edits stay, and no old application can write. Such an application can still read a converted column through a plain client.

## Rejected

| Case | Why |
|---|---|
| mig42 as fixed | A joining site still receives the dropped values, and keeps their edits in `log.db`. The script has only adopted rows and searches only `data.db`. The reviewer's run found the value on a new depot and a new laptop |
| sync13 and sync14 below feature level 4 | Holding the batch is right in both histories and only costs time. No test runs them, and nobody is told |
| file56 with the driver or a watcher, above 2,000 records or 4 MB, or for a converted value | Syncline saw the times and chose not to copy them. There is no test |
| clock9 on a physical Linux machine without `systemd-detect-virt` | On x86, the `hypervisor` flag of `/proc/cpuinfo` is the evidence, also in a container |
| A late edit that fires a trigger twice after a key change | There is one history, and plain SQLite fires once. A warning is no fix |
| A lookup by a computed value at a join (local30) | Joins used to find the row, the miss is silent, and the test leaves that lookup's rows unshuffled. It could be a limit for adopted rows, which have no order |
| admin6's remedy | The exported edits get new times, so an older value replaces a later one of the kept branch, and no conflict lists it. The script has only INSERTs of distinct keys |
| admin5 while headquarters is unreachable | The device has the revocation and shows forged rows. It could be a limit, since a short outage and a lost headquarters look alike, but no test runs it |
| cap13 for an upsert whose WHERE skips the other row | Triggers need not tell the statements apart. In a model on SQLite 3.40, a second unique index on the key, created last, gave plain SQLite's rows and messages in 8 of 8 cases. It costs an index, and changes the key's extended error code |

Three rejections were then resolved. `export` now omits and lists the older write of admin6, which the reviewer's script confirmed.
Batches of sync13 below level 4 now wait. admin5 got a test of both histories, and the review agreed to that limit.

## Replaced tests that are weaker

| Test | Gap |
|---|---|
| `CorrectionHistoryTest` | Its oracle copies the product's rule for kept rows, and accepts any address in them. It allows a listed edit wherever a regular expression finds a related key |
| `OrderDependentTriggerTest` | It lost the author who deletes the team first. An author whose trigger missed the team now differs from its receivers, unlisted |
| `DifferentialTest` | It no longer runs two statements in one millisecond. In a separate run, that changed none of 676 pairs. It is stricter on errors |
| `JoinedLocalObjectsTest` | One row of a reference cycle no longer finds its parent. The firing is listed |
| `AwaitedWriteTest`, `CollectedConflictTest` | Two cases need a fetch of row clocks that they did not need, so they no longer show progress without a depot. They are stricter on whole transactions |
| `equally_damaged_depots_agree.py`, `dead_depot_stops_log_truncation.py` | They allow 150 s instead of none, and 120 s instead of 30. The second also confirms the clock. The assertions are the same |

`RestampingTest` now confirms the refusal in its case for clock44, which had been an expected failure, so nothing covers a refusing depot on 0.3.0.
The other replacements are as strict or stricter.

## How the rejected cases ended

clock9, sync14, file56 and local30's lookups were fixed, and the repeated firing is refused. cap13 got the second index, and is refused where no index gives SQLite's order.
A second model-run reading agreed to three further limits: references that no foreign key declares, the order of adopted rows, and the dropped values in a depot's signed history.
It rejected the rows of old migrations on a joining device, which now does not receive them. Its set of records then differs from a depot's, so it stores
the XOR of the omitted ids, and handshakes need no further round trip.

The search for the causes of a lost value first removed only halves and pairs of a group, and listed two independent rotations of UNIQUE values together.
It now also tries the changes that exchange values. A general solution would decide subset sum, since a CHECK can test any total.
That is a limit of cost and not of evidence, so the fault check rejected it, and mig46 stays listed.
