# Gossip on hash rings, and the bugs of the data path

## Problem

Every range must reach every depot about once, with no leader. A region that is cut off must stay connected inside.
The work per depot must not grow with the fleet.

## Options

These were chosen by reasoning. `SyncSettings.ringCount` gives a full mesh if it is at least half the depot count.

| Option | Verdict |
|---|---|
| Full mesh | One hop, but every head change is announced to every depot. Kept for up to seven depots |
| Random neighbours | A small region behind a partition can be left with no link inside it |
| Sending every range to every neighbour | About six copies of each range |
| Three hash rings, announce and fetch | Chosen. A depot that walks a ring to its first reachable successor finds its own side of any partition. With 500 depots, `GossipRingsTest` finds at most 6 neighbours, and at most 6 hops from the first depot to any other |
| Every depot's vector everywhere, to count copies | Quadratic. Copies are counted among neighbours. Only truncation needs all depots, and uses a daily record |

The author of a stream sends to its neighbours unasked, which saves a round trip. `bench latency --scale 0.01` gave a
live edit through two depots 17.7 ms at p50 and 30.1 ms at p99, at a load average of 67 on 32 cores. The path has a
poll of 10 ms and four fsyncs in sequence.

## Bugs found

All were in the first version, whose end-to-end tests passed. The simulator found all but the last three.

| Bug | Fix |
|---|---|
| Writing a snapshot sealed the depot's outbox with no clock check, so edits stamped 29 minutes ahead became final. They were also in no stream | The depot's edits enter a snapshot only through its stream |
| That fix deadlocked a fleet whose other depots were empty: nobody could confirm the clock without a snapshot | A site shows its clock before it asks for one |
| A site had rows only from a snapshot, the depot was restored, and the site had no range to hand back | A snapshot carries recent and under-replicated ranges |
| Relays of a revoked depot's ranges were refused, in case its key was stolen. So destroying and revoking a depot left a device with edits that nobody else got | They are accepted from any unrevoked site. `docs/security.md` states the cost |
| A depot served after a snapshot, before its log covered its tables, so a complete round lacked rows | That state counts as catching up |
| The author refused a fetch below its floor but went on sending new entries. The fetcher took the gap for a fork and forgot the stream | A refusal ends the subscription, and only a fork drops a source |
| Watching devices took every admission slot | Only rounds count |
| Heartbeats kept a stalled handshake alive for ever | A timeout on handshakes without other traffic |
| A refusal stored the lower bound of the clock error, so a reply delayed by 7 s left 7 s of advantage | It stores the upper bound, and discards a reply later than 10 s |
| A stop never completed an offline replay that was waiting | Closing fails all waiters |
| A depot that joined before headquarters first served knew no peer, and reported itself ready (storm) | It dials its enrolment addresses, and is isolated until one answers |
| A successful small write cleared the report of a full disk (runbook trial) | Only an append clears it |
| A device queued its whole push in the connection, so attempts that were cut sent 4.7 times the batch (`InterruptedPushTest`) | Pushes wait until the connection is writable |
