# Where the first part of a pull ends

## Problem

In the full storm of 0.5.0, 96 of 120 laptops needed two merges for a backlog of 540,000 edits. The second cost 4.3 s there, and 2.5 to 3.3 s when emulated
on one machine, because it writes 130,000 pages again.

[The first part](pull-pipeline.md#parts) ended after 500,000 edits. A second part of 125,000 could join the first merge while a migration delayed it, but from the second part on the depot's
own stream gets half of the *bytes*. The backlog ends with small batches, which have six times the bytes per edit, so its end slipped into the third part.

## Options

| Option | Verdict |
|---|---|
| Keep the order oldest-first through the second part | Serves backlogs up to 625,000 edits, and only beside a migration. It moves the cliff |
| A first part as large as one merge, 2.5 million edits | No cliff, but the backlog shares its merge with the rush. With 600,000 later edits the merge took 5.1 s against 2.6 s |
| Tell the backlog by its timestamps | The rush consists of offline weeks too, with the same timestamps |
| End at the longest pause in the arrivals | A weekend in the middle of the backlog is longer than the last night |
| **End at the last pause of 30 s** (`FirstPart`) | One merge for any backlog that fits, and nothing of the rush in it. It needs no change of the protocol, so laptops on 0.5.0 gain too |

The depot reads only the arrival columns of its log, up to what one merge takes. A log that has been idle for 30 s ends with a pause, so a lone laptop gets up to 2.5 million edits in one merge.
The joining second part is deleted.

## What remains

- A fleet that never pauses for 30 s, or has fewer than 125,000 edits before the pause, still gets 500,000 edits first.
- A depot that fetched the backlog itself less than 30 s before the rush sees no pause.
- A slow link still divides the part if its end is more than a second away.
