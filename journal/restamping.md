# Restamping: derive timestamps, and let edits in doubt lose

## Problem

Edits made under a fast clock are saved before anyone knows that it is fast. They must not win by the error, and right
edits should not be moved.

## Choices

**Derived, not stored.** Stamping in the trigger needs a clock row, which is one more dirty page per commit, and
restamping must then rewrite the outbox atomically. With raw wall times plus a few events, the timestamps are a pure
function. The price is one pass over the wall times per read: 8 ms for 20,000 edits.

**An unmeasured error moves edits to the last verified time.** The first idea was to move them by the observed regression.
That is only a lower bound: an edit made at 10:00 and stamped 12:00, followed by a correct edit at 10:30, would land on
10:30 and beat another site's edit of 10:15. Regressions of at most five minutes do move edits by their size, or a
routine time adjustment would make a week's work lose every conflict.

**A forward step dates an error only if the sizes match.** The monotonic clock can stop during sleep. Subtracting an
eight-hour sleep from a two-hour error would clear the edits before it.

**Samples stay in memory.** Monotonic times are comparable only within a process, so only steps are written, and a
process that sees a step already recorded by another skips it. Sampling costs a point read a second.

## Bugs found by the simulator and the generated histories

Each sealed an edit later than its true time, and each now has a test in `RestampingTest`.

| History | Cause | Fix |
|---|---|---|
| Fast and corrected between two samples, then two more steps | A step erased the previous wall time, and with it the regression | A step shifts the previous time; each sample is also compared with new edits |
| Three steps between two samples | Their sum was taken as one step, and the remainder as a routine adjustment | The step goes to the first regression, and any remainder is an unknown error |
| Fast, corrected, reset to 1970, refused | The refusal's negative offset was applied to the earlier fast edits | A check bounds all earlier edits from above, and an implausible reading corrects none |
| Corrected during a sleep | The step was measured too small by the sleep | A backward step is exact only if a refusal or a forward step has its size |
| A regression that left the clock two hours fast | It was under five minutes, so it was taken as routine | The error before it is unknown |

One bug went the other way: a sleep of about the gap between two right edits was placed in that gap, and the rounding
moved the first edit by half a second.

At first an unconfirmed backward step counted as unknown only after a forward step had shown that the machine sleeps. That
left a correction during the first sleep under-corrected, so an edit could win by the error. Now every unconfirmed step
counts. The price: an application that starts under a fast clock and sees it corrected, without any refusal, has its
unsealed edits moved to the last verified time.

## A clock that includes sleep

`System.nanoTime` stops during sleep on Linux. That hid two errors that began while Syncline was running:

| History | Readings against `nanoTime` | Against the uptime |
|---|---|---|
| Two hours fast, corrected during a sleep of two hours | No step at the correction | A step of minus two hours |
| Two hours fast, the application exits, corrected, synced a day later | One forward step, as for a sleep | A forward step that was no sleep |

Java 17 cannot call `clock_gettime(CLOCK_BOOTTIME)`, but `/proc/uptime` is that clock to 10 ms. Only samples use it, so
timeouts still do not run during sleep. On Windows `nanoTime` is the performance counter, which includes sleep; that was
not tested, and neither was a real suspend on Linux: the tests model both clocks.

A forward step that was no sleep either starts an error or ends an unseen slow period, so its edits are in doubt.
Moving them always would punish every laptop that time synchronization corrects after a boot. So the doubt is stored
(as the amount of a reading, which keeps the format) and withdrawn when a process that saw the step reaches a check: it
would have seen the step undone. The suspected error only raises the final estimate and feeds no other inference.
