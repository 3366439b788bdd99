# Two depots with the same damage

## Problem

A depot compared each part of its replica with one neighbor, and asked others only about rows that differed. Two depots with the same
flipped bit confirmed each other for a whole pass. Worse, any agreement removed a listed difference, so a depot that had found its
damage forgot it again. Simulator seeds 1253, 900616 and 4100172 ended with a flipped bit that no site listed. Equal damage needs no
coincidence: a snapshot copies it.

## Invariant

Once every depot has completed a pass, each one either has the rows of headquarters or lists the difference.

## Options

Only the last was built. The costs are counts of whole scans for one depot's pass, on both sides.

| Option | Scans | Result |
|---|---|---|
| Keep a listing until the depot that differed agrees | 2 | Needed, but finds nothing if the first neighbor has the same damage |
| Compare with every neighbor | 7 to 12 | Depots inside a damaged group see no difference, and a restarted fleet spends several times the CPU |
| Compare only with headquarters | 2 | Nothing is compared while headquarters is down |
| A neighbor, and headquarters whenever it answers | 4 | Chosen. A depot already answers about 33 devices' passes |

`PendingRanges` holds what headquarters has yet to answer. It is in memory, because a depot begins a full pass at each start.

Asking headquarters was not enough. In seed 900616 headquarters is one of the two damaged sites, and its agreement removed the other's
listing. So headquarters compares with up to six depots after its start. Each one that differs takes the row back to headquarters and lists it.

An agreement with headquarters is void once headquarters is repaired. In seed 87 a depot joined from a damaged headquarters and agreed with it.
A device then made headquarters repair the row from its log, and nothing told the depot. Headquarters now compares each row that it has repaired in
the last four days with every depot (`RepairedRows`).

`--keep depot` takes only the first depot's values. If it also took those of a depot that is asked later, a run against a damaged depot
would replace the row back and forth.

## Cost

By [the earlier measurement](content-comparison.md), answering one pass of 2 GB takes about 34 s of CPU. 1,000 depots therefore take a tenth
of a core at headquarters over four days. After a restart of 120 depots, its one comparison thread is busy for about an hour, except while
it serves more than two rounds. Both figures are computed, not measured.

## What remains

If headquarters and all six of those depots share a damage, an intact depot finds it in its next regular pass. That is the existing limit:
a site serves a damaged value until its next comparison.
