# One meaning per version, with a headquarters that can be restored or cloned

## Problem

Headquarters signs migrations and hands out site ids. After a restore it has forgotten what it signed last,
and a clone never knew. Two migrations with one version number, or two sites with one id, cannot be merged.
The obvious remedy reserves each migration on a majority of headquarters and up to four depots.

## Why a plain majority is not enough

With voters H, A and B, the original reserves on {H, A}. A restored H' reserves on {H', B}. Both are
majorities, and the only shared voter is the one that forgot. The voter that the mechanism guards against cannot
be counted like the others.

A single reservation round also deadlocks: two copies each take one voter, and neither may withdraw.

## Options

| Option | Safe against copies | Cost |
|---|---|---|
| Majority of all voters | No | |
| Majority of the depots only | Yes | With two depots both must be up for every migration; with four, three |
| `restore` sets a flag that demands a depot majority once | Not against `cp -r`, and two restored copies both clear the flag | |
| Chosen: headquarters' vote counts only if this copy proposed the previous entry | Yes, if a copy notices that it is one | A marker file |

Each position has one previous entry, so at most one copy may use the smaller quorum there. Half of the depots
and a strict majority of them always intersect. A copy notices itself through a marker file that every
operation replaces, and whose inode and change time are stored in `control.db`. A false alarm, such as `chown`,
only demands the larger quorum once. A block-level rollback is not noticed; `docs/sites.md` has the procedure.

The reservation is single-decree Paxos. A voter's state is two ballots that headquarters signed, so depots
relay it in their summaries and an emptied voter learns it back without a protocol of its own.

## Site ids

Putting each enrolment in the chain would make `enroll` need the depots, and enrolling the first depots is
how a fleet starts. Random ids collide too soon: 100 lost and 100 new ids in 262,143 clash with 4% probability.
So the chain reserves blocks of 1,024 for one copy, and enrolment inside a block is local.

The first version also reserved a block when there were no voters. That protected nothing, and did harm: the
entry could take a position at which a laptop held a lost migration, and the two would refuse each other for
good. A restored headquarters without voters now takes a random block and publishes nothing.

## Evidence

`ReservationSimulationTest` runs up to three copies of headquarters against one to four depots, with one-way
link failures and crashes. It runs 60 random steps per seed.

Its first version passed, and proved little: two planted bugs failed only 1 of 200 seeds each, because gossip
repaired the fleet before a second copy could publish. It now partitions the depots between the copies, and
crashes a proposer just after it has stored a decision.

| Code | Seeds that fail |
|---|---|
| Planted: headquarters' vote always counts | 4 of 100 |
| Planted: the proposer ignores an accepted entry | 61 of 100 |
| As shipped | 0 of 1,000 |

## One depot is no witness

The process checker restored headquarters from a backup that named no voter, seconds after it had restored
a depot to a backup just as old. Headquarters exchanged records with that depot, learned nothing, appointed
it and so forked the chain; every other site then refused it. A restored copy without voters now waits for
three depots, or all, before it appoints any, and `migrate` waits for that appointment.
