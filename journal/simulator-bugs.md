# Bugs that the simulator found

Seeds shift with every change to frames or timing, so each row gives the sequence instead. A failure was
reduced by reading its trace; there is no automatic shrinking.

## The first runs, on one machine

| Promise | Sequence | Cause | Fix |
|---|---|---|---|
| P5 | A depot's clock steps 29 minutes ahead, its application commits, and an emptied depot downloads its snapshot | Writing a snapshot sealed the outbox without a clock check | Snapshots never seal by themselves, and wait for the verdict on the clock |
| P2 | A depot commits, a site joins from it, and the depot is restored | The snapshot held a batch that was in no stream yet | The depot logs and applies its own edits before it writes a snapshot |
| P2 | The same, with the batch in the depot's stream only | A site can hand back ranges, never rows, and a snapshot had no ranges | A snapshot carries the signed ranges that are recent or on fewer than three depots |
| P2 | A depot serves a device, is destroyed before it gossips, and is revoked | Depots refused relayed ranges of a revoked depot, so the device differed for ever | They are accepted from unrevoked devices |
| P3 | A depot loads a snapshot, and a device syncs in the next second | The depot offered its log's heads, which were behind its tables | It serves once its log covers its tables, or reports the round as isolated |
| P1, P7 | A restored depot follows a stream from below the author's floor | New entries did not fit, and the depot gave the stream up instead of loading a snapshot | The author stops sending a stream that it has declared unavailable |
| P5 | Three clock steps between two samples | Their sum was taken as one step | Such edits have an unknown error |
| P5 | Fast edits, a correction, a reset to 1970 and a refusal | The refusal's negative offset was applied to the fast edits, which were sealed 25 minutes ahead | A check bounds all earlier edits from above |
| P5 | A laptop with a right clock sleeps about as long as the gap between two edits | The step was placed in that gap, and rounding moved an edit | The rounding cannot make a regression |
| P5 | A fast clock is changed to another fast time, then refused | The regression between them was taken as routine, and understated | The error before it is unknown |

## The first 40,000 seeds on several machines

35 seeds failed: 21 for the seven causes below, and 14 for wrong expectations.

| Promise | Seeds | Sequence | Cause | Fix |
|---|---|---|---|---|
| P2, P3 | 1 | A device crashes during `join`, after a commit to the downloaded file, and joins again | The old WAL was replayed onto the new download. The site ran version 2 with version 1's column names | Journals are deleted before each download |
| P6 | 1 | A cloned device forks its chain; a depot prunes one branch and gets the other out of order | One pruning watermark per site stood for every branch | Pruned batches keep a fingerprint |
| P7 | 7 | Every other depot is emptied while the last one's clock is unconfirmed | It served no snapshot until a depot confirmed its clock, and none could start without one | The requester of a snapshot confirms the clock |
| P7 | 5 | A control frame is truncated so that it still parses | Heartbeats kept the handshake alive without end | Handshakes have a deadline |
| P7 | 5 | Headquarters enrols a site while its clock reads 1970 | The certificate expired in 1972 | Certificates are dated no earlier than the newest record, and expired ones are renewed |
| P5 | 1 | A refusal is delayed seven seconds by a partition | The lower bound of the offset was used as the error | Restamping uses the upper bound |
| P5 | 1 | A fast clock is corrected during sleep | The step was measured too small by the sleep | A backward step that nothing confirms is an unknown error |

The wrong expectations were these. The planted bugs of P3 and P8 are still caught. A review found each first
correction wider than its reason, and they were narrowed after the 100,000 seeds. The checkers cannot see batches,
so the first one still exempts any edit that had not spread when the deferred one was committed.

| Expectation | Why it was wrong |
|---|---|
| A round applies everything that the depot shows | A device that is four minutes slow defers a batch from one that is three minutes fast |
| The same, for an isolated round | A depot that has lost its log and reaches no peer can offer only what it has logged since, and says so |
| A revocation binds once it is stored at headquarters | It binds once `revoke` returns; the serving process learned of it some milliseconds later |

## The 100,000 seeds, and the scenarios at full size

| Promise | Sequence | Cause | Fix |
|---|---|---|---|
| P5, 2 seeds | A fast clock is corrected during a sleep of under ten seconds | The shortened backward step still matched the forward step, and its own size was used | The larger of the two counts |
| None | An application commits and reads while its device merges 2 million rows | A passive checkpoint never let the WAL restart; it reached 8 GB beside a 307 MB database | A restarting checkpoint above the limit |

## What this says about the design

No seed found a fault in the row merge or the quarantine's replay, which an earlier model had covered. The
bugs were in snapshots, retention, clocks and enrolment, which it had not. Six involve a snapshot: it is a
second way for data to travel, and each rule of the first way had to be stated again for it.

## Release 0.2.0

Fresh seeds ran continuously while collection, staged snapshot loads and the packed log were built. With mixed releases,
each site starts on the classes and files of 0.1.0, in a class loader of their own. Emulating that release was rejected, because it would have tested the emulation.

| Failed of all seeds | Default writer | Page writer | Mixed releases |
|---|---|---|---|
| 16 commits from `96803e0` to `51b774d7` | 19 of 3,200 | 7 of 1,440 | 7 of 1,280 |
| `1527a6c7`, `3af55dc7` and `8068cb04` | 1 of 1,200 | 1 of 560 | 2 of 560 |
| `844413e6` and `00ecd3a6` | 0 of 600 | 0 of 280 | 0 of 280 |

The 2,320 seeds of the second row merged 9,443 edits after a later edit's clock had been collected, restored 261 depots from before a revocation,
and started 4,623 rounds of an old device with an upgraded depot. A table rebuild lay inside 83 pins, 105 restores, 102 clones and 239 snapshot loads.

| Promise | Seeds | Cause, now fixed |
|---|---|---|
| P9 | 745290, 742285 | One seen state served all unsealed edits of a row. [Conflicts](conflicts.md) has this and the next two |
| P9 | 722036, 725338, 734027 | Two copies of a site wrote equal timestamps |
| P9 | 722066, 733225, 735101, 742253 | An INSERT of a missing row was taken to have seen nothing |
| P5 | 710470, 720173, 740004, 744389 | [A step in the wrong gap](restamping.md). 721336 no longer reproduced |
| P9 | 800345 | A snapshot's derived value was taken for a tied write |
| P7, P9 | 801314, 802377 | A staged load read its own empty outbox's sequence, and damaged a seen record |
| P9 | 802109, 802142 | Restoring collected clocks took a clone's pending write as applied |
| P9 | 811169 | A snapshot had collected the winner's clock. Inferred from the trace, and reproduced in a test |
| P3 | 803146, 805042, 808089 | A late edit showed over a collected one until a pending write arrived |
| P7 | 804006, 805619, 809105 | The last depot kept a flipped bit |
| P7 | 813000, 813078 and eight more | One commit made late batches wait for ever, and listed equal rows as different |

| Not fixed | Seeds | Cause |
|---|---|---|
| P5 | 807113 | A clock read 2099 twice around a pause of eight hours, and a right edit moved back by the pause |
| P3 | 808638, 820330 | A pinned site that has collected holds a late batch until it is unpinned |
| P9 | 822275 | A snapshot of a depot with 20 s of history removed the clock of the site's own write, which then lost unlisted |
| P9 | 806608 | A write that lost to a DELETE stays listed, although a site on 0.1.0 also replaced it knowingly |

| Mistake in the simulator | Seeds |
|---|---|
| Processes did not read their host's uptime, so reboots had no effect and each run began with an apparent step | 734118 |
| The disk did not see the application's fsync | 745280 |
| The clock checker measured the run from its first read, and ignored a clone's errors for a copied edit | 715658 |
| A frame from a site without the revocation erased all evidence of leaks, and revoked devices stopped trying by themselves | |
| Faults beyond the limits: two depots that boot with one wrong time; a flipped bit whose comparison is due after the run; an only depot that loses its edits from both files | 800627, 801629, 821669, 823669, 807037 |

Each of the 15 planted bugs was detected, the slowest at seed 264. Two had to be rewritten, because other code masked them:
a revoked depot stops by itself, and an unknown column now raises an exception.
