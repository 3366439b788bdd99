# Collecting row clocks

## Problem

Row clocks, tombstones and hidden columns were kept for ever. At a constant row count a replica passed 1.5 times the plain file in
three weeks, and 5 times in a year. Three things relied on keeping them: a row without a clock counted as never edited, a snapshot join
visited only rows with clocks, and applying a forgotten batch again was harmless.

## Options

| | Expiry and releases | Eviction with a backing store |
|---|---|---|
| Agreement | Headquarters signs a horizon once every depot has reported | None |
| An edit before the horizon | Expires, and headquarters publishes it again with its rows' history | Each site fetches its rows' clocks from a depot |
| Stopped by | One silent depot | Only the site's own pin or unsent edits |
| Commit order | Broken for expired edits | Kept |
| Old schema versions | Closed by agreement; not modelled | A second component of the horizon |
| A laptop's history | 35 days: an estimated 750 MB of tombstones beside 2 GB, before other clocks | Any; 10 days |
| Model | 40,000 seeds, without transforms or a restored headquarters | 40,000 seeds, with both |

Only the second was built. Its model had five sites, four schema versions, duplicates, snapshots and restores, but no transactions. It detected
five of seven planted bugs. Its first version failed 10 seeds: a lower bound revived a cell that the site had deleted and its source had not.

Ten days keep a week's offline work out of the slow path. Depots keep 400 days, so that a headquarters
which loses its file regains nearly all its history from a snapshot.

## Rules that were not obvious

- A clock is evicted whole. The row then reads as adopted, and the merge needs no change.
- A source must have applied the site's cut. The applied vector itself is a valid cut, but a snapshot seldom covers it, so each site
  tracks the cuts of future horizons.
- A restoration changes no visible value. It takes a timestamp only if the site has applied that author's clock and shows the same value,
  because a restored site can reuse clocks. Large values travel as digests.
- The source has usually applied the late batch, so its write hides the timestamp that it replaced. That cell gets a lower bound.

## Wrong guesses

- **"A stale value for a moment is acceptable."** If the source had a third, newer write, the late edit won until that write arrived. The model
  showed this in 0.18% of its checks, and the simulator and the process checker then found it under default settings. The batch now
  waits, and a single round pulls again.
- Waiting then caused two stalls. A hidden column's write was awaited although the site had it. And each advance of the horizon or newly held batch
  restarted a long restoration. The horizon now waits for it, and a busy row keeps its first answer.
- `repair` read a reference's old timestamps as later writes, and discarded missed edits. Both sides now zero what both have applied.
- A snapshot is built before the round's push, so it always lacked the edits of a laptop that returned after 500 days.
- A pinned site cannot get the clocks of a column that the fleet has dropped. It holds such a batch.

## Measurements

`bench growth --scale 0.01`, at a load average of about 85 on 32 cores. The plain file itself grows from 20 to 33 MB by fragmentation.

| Laptop | Largest file, relative to plain |
|---|---|
| No collection, after 462 days | 6.47 |
| Eviction after 10 days (measured for 35 days) | 1.58 |
| Also without the replaced times of others' writes, and compacting before a restoration | 1.39 |
| The same with smaller steps, on a later build | 1.33 |
| The same, loading a snapshot every three weeks | 1.32 |

Changes in one row were not measured separately. A depot stops growing after 400 days, at 6.27.

The longest write lock was 110 ms with steps of 1 MB, and 113 ms with a third of that, against a target of 100 ms. So the cause is probably the
machine's load, but no quiet run confirms that. Restoring the clocks for 48,000 late edits took at most 0.7 s and 1.9 MB.

With real processes and cold JVMs, a sync of one late batch of 20,000 edits took 2.37, 2.56 and 2.60 s, against 1.37, 1.34 and 1.48 s
on a laptop that had collected nothing.

## Limits

- If a copy of a site has an old write in transit that hides a timestamp, it can be mistaken for applied. A late edit can then show until it arrives.
- A depot's snapshot carries its 400 days of clocks to every laptop, which drops them while loading.
- Each advance rewrites all clocks, once a day on a laptop. A command that syncs once does that before it exits. It was not timed at full size.
- A site's own visible rows keep their clocks and hidden cells, and so does a row that is edited more often than every ten days.
