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
