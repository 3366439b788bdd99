# Seven voters that replace themselves

## Problem

Every depot that had ever answered was a voter, and stayed one until it was revoked. `migrate` failed with 17 of 32 depots away, and took
9 s with 96, because it opened a connection to each.

## Invariant

The voters of a chain position are those that the previous entry names. A restored headquarters is confirmed only by a majority of the
latest voters that any answering depot knows of.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Remove absent depots, and keep all others | Still 1,000 connections for each publication, and 2 kB of voter ids in each entry |
| Voters that the operator chooses | An option that must be set correctly, and kept up to date |
| A majority of the depots that answer | The two sides of a partition each have one |
| Seven voters, replaced by a chain entry while a quorum remains | Chosen |

Headquarters probes the voters every 2 s, and replaces one that misses two probes. An operation connects to the voters and to 16 random
depots, which supply the replacements; if half of the fleet is down, all 16 are absent once in 65,000 attempts. It connects to every
depot only if the voters do not suffice, since a restored headquarters can know only former ones. `revoke` still tries every depot.

**The price** is the reason for which [every depot became a voter](depot-failover.md): one regional outage can take four of seven at once.
That delays migrations until one returns, and never an edit. The first seven depots that serve are the first voters, and they can well share a region.

## Two ways in which former voters confirmed a restored headquarters

Both came from reading the quorum rules, and each now has a case in `ReservationSimulationTest`.

- A voter can accept the entry that names its successors and never learn that it was decided. It then has the old chain, and confirmed a
  headquarters with the same one. Paxos still prevented a fork, but a confirmed headquarters clears the mark of restored depots. The guard now also
  needs a majority of the voters in an accepted entry.
- A revocation shrank the voters without an entry. Of A, B and C, revoking A let headquarters publish with B alone, while a copy without
  the revocation had A and C. The quorum now counts revoked voters as absent. The exception is a revoked majority: refusing that would leave no
  recovery from its loss, so the manual lists it among the causes of a fork.

## Measurement

`bench fleet` runs 1,000 control services on the simulated network, with 5 to 25 ms one way. One run:

| Publication | Simulated time | Wall time for the work of all nodes |
|---|---|---|
| With 1,000 depots | 1.3 s | 0.43 s |
| After 500 have left, one every 10 s | 0.8 s | 0.26 s |

Those depots refuse connections. One that is silent instead adds 1.5 s to each of the two connection phases if it is among the 16.
