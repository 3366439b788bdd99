# Lists of lost work, and the values of dropped columns

## `duplicate_rows` is a hint

It was false for a REPLACE of existing rows (conf44) and for equal sets (conf52), and missing after a snapshot. Earlier attempts at the
first two each hid a real case.

| Option | Result |
|---|---|
| Make it exact | Capture would look up the key of every INSERT, and a row clock would keep concurrent DELETEs. Whether an INSERT replaces a DELETE would still be a guess |
| Remove it | Loses the only sign of doubled invoice lines |
| Show it apart | Chosen: `syncline_conflict_hints`. The conflict list has only lost writes. A hint can still be wrong, or missing after a snapshot |

## Dropped values

A site listed every value of a dropped column that it merged after the drop, including a week of edits that headquarters had applied long
before, and each NULL of an INSERT. conf15 asked for those in snapshots too, which was the wrong direction. A migration already records
the last edit of each site that headquarters had, so `LateValueFilter` needs no new data. Headquarters and the author do not apply that
filter, because a restored site can reuse clocks.

## A site that joins after a drop

A masking transform reads the dropped column, so its values stayed in the row clocks, and in every snapshot.

| Option | Result |
|---|---|
| Set the new device's horizon to the present | Not built. Every edit older than the join would need a depot's clocks |
| Set the hidden values to NULL | Not built. A late write of another input would derive a wrong value |
| Set the horizon just past the hidden writes, and collect them | Chosen |

Collection omitted only whole clocks, so one recent edit of another column kept a row's hidden values. `CollectionFilter` now reduces such a
clock to its recent writes, which is the state that it would have if it had been collected before they arrived. The log ranges in a snapshot stay:
they can be the only second copy of an edit.

Depots at first kept the values, since they answer the devices' requests for clocks (mig42). That was needless: a depot whose horizon is too high
already asks headquarters, and so does its device. The cost is that a new depot needs an older one, or headquarters, for edits that precede the hidden writes.
Erasing at the source was not built, because one cached snapshot serves both joins and catch-up, and catch-up needs the clocks.

A wrong guess was that erasing once suffices. A later snapshot restored the values in three ways, on devices too: its list of dropped values was copied,
a row-by-row merge stored old cells, and a replacement lowered the horizon. `JoinRecord` and a filter of already merged rows close them.
[Erasure at the sender](erasure-at-the-sender.md) has since replaced both.

**Tests.** `DroppedValueEraserTest`; `tests/system/snapshots/join_after_masking_column.py`, `tests/system/sync/pull_edits_that_preceded_drop.py` and `conflicts_ignore_catch_up_source.py`.
