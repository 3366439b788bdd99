# Depots that hold only their regions

Every depot stored and merged every edit. With 120 regions of 2 GB a depot needs 240 GB, and at ten times the storm it receives 600 million edits, so no faster merge lets the fleet grow.
[Regional depots](../docs/internals/regional-depots.md) has the resulting rules. They are behind `-Dsyncline.regionalDepots=true` until the list at the end is done.

## Options

A 51-line prototype on 0.5.0 measured both candidates: 960,000 edits in 120 regions, at a depot that holds one. The runs were few, on four cores of a busy machine.

| | Full copy | Whole log, merges its regions | Only its own streams |
|---|---|---|---|
| CPU seconds, of which about 1.5 are idle time | 9.8–11.3 | 2.2–3.9 | 1.4–2.0 |
| MB received | 16–19 | 16–19 | Under 0.2 |
| MB written | 975–1,199 | 37–43 | 5 |
| Estimate for 600 million edits: CPU seconds; received | 12,600; 12 GB | 630–1,240; 12 GB | 35; 24 MB |

The whole log would have kept gossip, retention and pushes unchanged, but it fills two cores at that size and still needs the risky half: snapshots, comparison, row clocks and recovery.
So a depot stores only its own streams, and refuses other laptops instead of relaying for them.

The prototype also showed the danger. A join at a foreign depot exited with 0 and left empty tables, a push there was acknowledged and reached no holder, and
a comparison of headquarters with a regional depot listed 68,598 rows of other regions as differences. 43 classes assumed that a depot has everything.

## One guard instead of 43 checks

Every answer of a depot already took the peer's subscription from one method, to hide other regions from a laptop. That method now throws unless the depot covers the peer.
Rounds, digests, snapshots, comparisons, row clocks and searches for lost writes then needed no check of their own; their clients only skip depots that would refuse.
What remained is evidence that a depot draws from its neighbors: copies, truncation and isolation. Those rules run unchanged, once per partition, over its holders.

Answering with the intersection of the two subscriptions was rejected, because each client would have to treat a narrower answer correctly.

## Where the first design was changed

| First design | Problem | Now |
|---|---|---|
| A depot lists its partition ids in its address record and handshake | Until a second record arrives, a site takes the depot for a full copy and miscounts copies | The ids are in the record of its certificate, which headquarters signs |
| A restored headquarters merges one snapshot for each partition with a gap | Simulator seeds 69 and 123 broke P6 at headquarters: a regional snapshot has the shared edits of every author, without their earlier edits in other regions | The snapshots and the log are merged into a staged copy, which is loaded once the log is complete |
| Any depot can load a snapshot of fewer partitions | The same, at every depot | Only headquarters does. The others wait for its snapshot |
| A regional depot compares with headquarters, and never the reverse | Seed 15: a depot with the same flipped bit as headquarters agreed with it before headquarters was repaired, and kept the damage | Headquarters sends the keys of its repaired rows, and the depot asks for them |
| A laptop dials its holders, then headquarters | With those down it never learned its new subscription, although the new region's depot was up | It then dials up to three foreign depots for their records |
| A depot only defers a batch of a former partition | A foreign depot's vector lacks that partition, so the laptop would push its acknowledged batches for ever. Ignoring those receipts instead would lose a batch whose depot died | It ignores them there, and prefers a depot with both partitions until they are replicated |
| Regional depots dial headquarters | A restored headquarters would count as caught up before they had dialed | The holders' rings are symmetric, so headquarters dials too |
| Completeness ignores other partitions' heads | From eight closed streams on, a record has one digest over all partitions, which a regional depot cannot match. Completeness and truncation would stop | The record has the digest's term for each partition |
| Only edits matter for a depot's traffic | An edit in transit changes its site's status, which every depot receives. Ten times the edits in another region raised a depot's received bytes from 10.9 to 30.8 kB in ten minutes | A status is reported once it has lasted a heartbeat |

For the staged copy, an exact test of which snapshots depend on which would avoid waiting for every depot. A subscribed replica keeps no record of its batches' links to other partitions, so that needs a format change.
Excusing headquarters from P6 was rejected.

## The simulator

`simulate --regional` has eight layouts of 8 to 10 depots, in which a region has 1 to 9 holders. Other fleets draw no further random number: twelve plain and twelve partitioned seeds had the trace hashes of 0.5.0.
That comparison found one accidental change, a subscription read from a view of the control records that lags the store's.

| Hazard | Reached by |
|---|---|
| A join, pull or push at a foreign depot | Enrollment names the newest depot first; a quarter of the explicit rounds choose any depot |
| Headquarters compares with a regional depot | `FOREIGN_COMPARISON` |
| All other holders are cut off, while ring neighbors are up; a group takes three routes | `HOLDER_OUTAGE` |
| A late edit needs row clocks | Short histories; `RegionalDepotTest` |
| A home depot dies after a receipt; a standby is added or revoked; a record arrives late | `HOME_DEPOT_LOSS`; `JOIN`, `DESTROYED_DEPOT` and `STOLEN_DEPOT` with network partitions |
| A confirmation overtakes its correction | Only `RegionalDepotTest`, because the seeds' migrations have no late edits to correct |
| A laptop changes region with unsent edits while headquarters is down | `REGION_CHANGE` |
| Headquarters is restored from before the retention, or has a wrong clock | `HEADQUARTERS_RESTORE` with a short retention; `HEADQUARTERS_CLOCK_STEP` |

Seed 90 destroyed a depot after one region's part of its own transaction had spread and the other's had not. No design that sends partitions to different neighbors prevents that, and `skip` is the documented remedy.
So in regional fleets the drain runs `skip` for an author with an edit that no surviving site has, and P6 then excuses exactly those edits.

Each planted bug, one for each invariant, was caught by one of seeds 1 to 4. Of seeds 1 to 136, four failed and led to the changes above. Seeds 200 to 299 then passed at their first run.

## Measurements

One run each, on a machine with a load above 100, so only CPU time and bytes mean anything.

| 960,000 edits in 120 regions, three rounds | Full copy | Depot of one region |
|---|---|---|
| CPU seconds in about 21 s, idle time included | 10.4–13.2 | 1.6–2.6 |
| MB received | 15.6–18.6 | 0.13–0.16 |
| MB written | 1,110–1,375 | 4.5–4.9 |
| MB of `data.db`; of the log | 547; 42 | 4.5; 0.07 |

Each restart closes a stream in every partition that the depot had written. A partition got a checkpoint after 32 closed streams of its own, so with many partitions every commit visited them all.
Now 256 in all partitions together suffice. With 1,000 partitions, in CPU seconds of headquarters and of a full copy:

| | Before a restart | After nine, 32 in a partition | After nine, 256 in all |
|---|---|---|---|
| Idle for 5 s | 0.4; 0.4 | 1.1; 0.9 | 0.6; 0.4 |
| 50 saves in one region, ten a second | 2.6; 1.9 | 5.9; 4.4 | 4.3; 1.9 |
| 100 saves in different regions, ten a second | | 13.2; 10.1 | 9.0; 4.0 |

Headquarters, which has just started in these runs, still uses 0.7 to 0.85 cores. That is not profiled, and 2,000 partitions are not measured.

## What remains

Before the switch is removed:

1. A recorded load with regional depots and network partitions. `regional_depot_outages.py` only kills eight depots, and checks whole transactions and convergence.
2. Without another full copy, headquarters gets no automatic help from regional depots. A corrupt `data.db` needs `recover` with a snapshot of each partition, or `restore`.
   It asks no depot for lost row clocks or lost writes, and `repair` has no reference. A reference combined from the holders' snapshots would serve all of these.
3. `recover` of a regional snapshot into a running headquarters can show a part of a transaction, as a subscribed laptop's snapshot can. It should use the staged copy.
4. The staged catch-up waits for every unrevoked depot and starts again after a restart. Whether `migrate` waits or refuses meanwhile is not tested.
5. A laptop that syncs only with a depot without its former partition keeps its own batches of that partition. Changing its subscription there discards its copies of other authors' batches of it.
6. The simulator's migrations have no late edits, so no seed lets a confirmation overtake its correction.
   Its exemption for skipped edits is also too wide, as a second reader found. `TransactionVisibilityChecker` excuses observations from before the skip, and `LostPartSkipper` skips an
   author's awaited batch if any edit of that author is lost. It should excuse only later observations, and skip only a batch that no member stores.
7. The pages for users: partitions, the runbook, the command line with `--allow-headquarters-only`, the guarantees and the changelog. The admin page's table of holders has not been viewed in a browser.

For ten times the fleet:

- `migrate` copies the whole file, and lists every author's clocks within its 1 MiB.
- A partitioned table needs the column in its primary key.
- `bench storm` has no regions, and headquarters with 1,000 links is not measured.
- Every depot receives every site's status and control record, and a link that once carried site records does so until it closes. Both grow with the fleet.
