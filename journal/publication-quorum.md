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
only demands the larger quorum once. The last section covers block-level rollbacks.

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

## Three depots are no witness either

That rule left three forks: every answering depot equally stale; no depots, and only a stale device connected; and a
disk image rolled back, which keeps the marker valid. The check also lived in the `migrate` command, not in the
publisher. `HeadquartersRollbackTest` has each case.

A headquarters that has forgotten a publication cannot differ from one that never made it, so only another site can
tell, and any site may be the one. The complete rule is therefore "every site has answered". It is the fallback, and
the cheaper rules are the cases in which fewer sites provably suffice, or nearly so.

| Option | Result |
|---|---|
| Never count headquarters' own vote | Safe against every rollback, but with two depots one outage blocks every migration |
| Chosen: count it only if this copy proposed the head and the origin of the monotonic clock has not moved | An image or VM rollback needs a restart or a clock step. It also covers a cloned VM, which shares the incarnation. A false alarm costs one publication the larger quorum |
| Always wait for every site when there is no voter | Correct, but a fleet that is prepared on one machine and moved, as the process checker and the storm do, would have no voter until each of thousands of laptops had synced with headquarters itself |
| Chosen: without voters, every earlier depot suffices if none is restored | Leaves the case in which only devices have the publication and the depots are new |
| Count a device's sync with any depot, from the fleet status | Needs a comparison of two clocks and an order between status and control records. Not built |
| Chosen: `restore` marks a depot, which then confirms nothing until it meets an unmarked one | Closes "the whole data centre is restored from last night". Clearing the mark only at headquarters would be stricter, and would block publishing whenever headquarters and one of two voters are restored |

What remains is in `docs/sites.md`. In each case the holder of the lost entry is unknown to headquarters, or the
rollback leaves no trace on the machine, or it is the price of one of the two choices above.

## Several files in one decision

Each file was its own chain entry, so a crash or a lost quorum between two left a prefix published. Marking entries as
provisional until a last one would need a rule for abandoning them. One entry now carries all of a run's migrations. Each
repeats the whole catalog, so the list is compressed, and keeps the size limit of a single migration.
