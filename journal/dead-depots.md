# Truncating logs beside a dead depot

## Problem

A depot truncated only what every unrevoked depot had signed for. One dead depot therefore stopped truncation everywhere, and nothing reported it.
Among 1,000 depots, one is always dead.

## Invariant

A range leaves a log only if its merge is durable there, and headquarters and enough depots hold it. A range that stays well beyond its retention for
lack of copies is reported.

Truncation never lowers the number of depots that have an edit, because `data.db` has it. The question is only who must load a snapshot.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Truncate by age alone | A depot that was cut off drops its own entries, and every other site then needs a snapshot to get them |
| Ignore depots that have been silent for the retention | Both sides of a partition see silence. A depot that reports but is stuck still blocks all |
| Require a majority | Fails again once half of the depots have left |
| Require headquarters and three copies | Chosen. It needs no judgment of who is alive, and only one side of a partition has headquarters |

A fleet of two or three depots needs all but one, since it could otherwise never truncate beside a dead one.

Headquarters is never left behind, because it finds the late edits of a migration in batches, and a snapshot has none. While it is lost, logs
grow, and each depot reports that.

## Result

In `bench fleet`, headquarters writes 1,000 kB over ten retention periods beside a stopped depot. Its log stays within 100 kB, and the depot
returns with equal contents. `RetentionTest` also gives each absent depot an edit that no other site has.

**A wrong guess** was that the copy rule was the only obstacle. A depot whose only neighbor is dead never compares its clock, so it never
applied its retention at all. Trusted, steady time now suffices.

## What remains

- Devices keep their own batches and relayable ranges until three depots, or all, hold them. With a dead depot in a fleet of two or three, those grow until it is revoked.
- The time before which a depot has every accepted entry still waits for every unrevoked depot.
