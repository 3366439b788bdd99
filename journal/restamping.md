# Restamping: explain the readings by few steps

## Problem

Edits made under a wrong clock are saved before anyone knows that it is wrong. They must not win by the error, and must
not be moved further than the evidence allows.

## Timestamps are derived, not stored

Stamping in the trigger needs a clock row, which is one more dirty page per commit, and restamping must then rewrite the
outbox atomically. With raw wall times plus a few events, the timestamps are a pure function. The price is one pass over
the wall times per read: 8 ms for 20,000 edits.

## Models

| Model | Result |
|---|---|
| A table of cases, in which any unconfirmed error moves all earlier edits to the last verified time | The first release. It never gave an advantage, but a six-minute correction moved edits by days, a slow clock lost a day's work, and a paused virtual machine backdated an edit by the pause |
| Strict bounds on each edit's true time, and the lower bound as its timestamp | Rejected on paper. Between two checks a clock can step any number of times, so the only strict lower bound is the previous check, for right clocks too |
| **The fewest steps that satisfy the bounds, and of those the earliest times** | Chosen |

The bounds are these. The steps between two checks sum to the change of the error. A step is no larger than the gap between
the two readings around it. The steps between two samples sum to at most the wall clock's lead over the uptime. The second
bound gives "only if it can have been made under the error": a 30-day error cannot begin in a gap of one day.

When the uptime measures every step, 150 random histories of fast, slow and slightly wrong clocks give every edit its true
time to the millisecond (`RestampingTest`).

Samples now store the uptime and Linux's boot id. The first release kept them in memory, so it could not tell a pause from
an error that was undone after the process ended, and assumed the error. The stored uptime shows the second step if there
was one.

## What no model can decide

**The size of an unmeasured error.** An edit reads 12:00 and the next reading is 10:30. The error is 90 minutes plus the
unknown time between the two. The same readings arise from an error of 90 minutes and from one of three days. Assuming the
largest is what moved edits by days; assuming the smallest leaves the edit at the time of the next reading. The error is
rounded up to whole hours, since time zones and dates are wrong by those. What remains is an advantage of at most the time
between the two readings. A correction during a sleep that the uptime omits is the same case. The simulator's check was
changed to match: after a depot's measurement an edit has no advantage, and after a mere regression it is no later than
the reading. The amount is listed in `syncline_restamping`.

**An error that every witness shares.** An only depot and a device that are both 30 days fast read exactly like both after
a pause of 30 days. Their edits are sealed with future timestamps. The options:

| Option | Why not |
|---|---|
| Hold such batches until their time, as at first | The author is blocked for 30 days, and the edit then overwrites 30 days of work |
| Retract and seal them again | Sites that merged them have lost the overwritten values, and an only depot has no snapshot to rebuild from |
| Merge them, and let every clock follow | The whole fleet orders edits by a counter for 30 days |
| **Merge them, and let only edits of those rows follow** | Chosen. `status` shows the timestamp |

## Depots

A depot 4:59 ahead accepted a device 9:50 ahead, so devices are now judged by the median of the depots. With an even
number it is the earlier middle value, because a fast clock is the one that wins conflicts.

Two of three depots once stepped back together, verified each other, outvoted the third and backdated a right laptop.
Each handshake now says whether the sender's clock has stepped against its uptime since its last check, and such a clock
has no vote. If all neighbours have stepped alike they verify each other after 30 heartbeats, or once a device agrees,
unless a device with a vote opposes. Otherwise a corrected fleet could never resume.
Independently, a device discards a refusal once its clock passes a check without having moved.

## A restored outbox

A backup holds raw wall times without the later evidence, so the copy sealed a restamped edit again with its fast time.

| Option | Why not |
|---|---|
| Name the covered outbox records in each batch header | Costs every batch, needs a pull before the seal, and is gone after retention |
| **Depots keep each site's corrections and return them in the handshake** | Chosen. Sites that were never restamped pay nothing |

A range is recognized by the sequence and the wall time of its first record. It is stored in up to 32 parts, because the
copy reuses the sequences after the backup for new edits.

## Wrong guesses

- Taking a forward step against the uptime as a step by default. An eight-hour sleep then cancels a two-hour error. It is
  a pause unless an error needs it.
- Marking a regression as measured when the uptime showed no net step around it. That only says that an equal forward step
  preceded it; the edit won by the 30 seconds between the readings.
- Assuming that a slow clock is corrected in one step. The simulator corrected 88 minutes to 8, and the next edit was moved
  80 minutes past its true time. A gap of half the error or more now counts as a possible correction.
- Letting the larger of two measurements count for a slow clock too. A pause before the correction then became an advantage.

## Several errors between two checks

Five simulator seeds had a second error or a pause that the solver attributed to the wrong gap. To see the whole kind, 200,000
generated histories of 3 to 13 steps ran against `ClockHistory` alone, with the simulator's bounds and far more errors than its seeds have.

| Change, cumulative | Histories outside the bounds |
|---|---|
| None | 489 |
| A slow period that one gap can end contains no smaller step; a surplus of another magnitude is a second step; a rough correction leaves doubt | 350 |
| A hidden backward step belongs to a regression of the largest magnitude; doubt lasts until the last step | 288 |
| No edit moves forward unless a reading shows that the slow period had begun | 256 |

Of the 256, 206 are advantages (246 before), and 50 are edits moved too far back (243 before). The examined ones all had two or more errors.
A search over all error levels was sketched and dropped: pauses make the levels subset sums, and it could not decide these cases either.

**Why no solver gets all.** Take the readings "check at 9:00, edit at 10:00, refusal at 15:00 as two hours fast", with four hours of uptime.
In one history the edit was made at 10:00 under a right clock. In another it was made at 9:00, after the first of two steps of one hour.
The stored evidence is identical. Moving the edit back is wrong in the first, and leaving it is an advantage in the second.
The solver takes the history with fewer steps. Whichever write loses by that is in its author's conflict list.

**Depots that boot with one wrong time.** Two of four depots that start two hours fast have no uptime that shows a step. They are
symmetric to two right depots that meet two wrong ones, so they verify each other. The outcome is that of an error which every witness shares.

**A repair is no reading.** An edit that the triggers missed is appended later with the last edit's time. After a check that looked like
a backward step, and moved the edit forward to the check. Generated history 5004409 found it.
