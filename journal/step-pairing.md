# Pairing a step with the fault that it corrects

## Problem

A clock becomes wrong in a step, a boot, a sleep or by drift, and the uptime shows only the step. The solvers summed the steps, so each
correction of another fault became an error of all earlier or later edits. Four scripts showed right edits moving by minutes to days.

The invariant: an edit under a right clock keeps its time, and none moves further than the error.

## Options

| Option | Outcome |
|---|---|
| Pair each step greedily with the last sleep or boot | Rejected on paper. It misreads two steps that cancel, and a rough correction with a fine one |
| Replace the solvers by one search | Rejected on paper. Anchors propose no size for an error that only edits' times show |
| **Search the anchors' errors, and repair the solvers' input** | Chosen. `FaultSearch` minimizes the faults, and a step to the right time is none. `StepPairing` removes drift and sleep errors from the uptime, and adds checks |

An earlier [sketch of a search](restamping.md#several-errors-between-two-checks) failed on pauses. This one lets a pause cancel only a whole step, and leaves the rest to `StepSolver`.

`CorrectedClockFuzzTest` has four settings. In 1,500 seeds of each, 4 of the 6,000 histories broke its bounds. All had two opposite errors whose sizes were within five minutes.

## What no search can decide

Each pair leaves the same readings. The [limits](../docs/clocks.md#limits) give the outcomes.

| Readings | Histories | Why this outcome |
|---|---|---|
| Sleep, edit, sleep, step back | The first or the second resume was fast | Taking the second would let a fast edit win, as for a laptop that finds a time service a day late |
| Sleep, step forward, edit, reboot | A slow resume was corrected, or the step was wrong | The step is wrong [unless a time service has confirmed it](bugs/step-after-sleep-keeps-advantage.md) |
| Refusal, reboot, edit, reboot | The first or the second reboot corrected the clock | The edit gets its earlier time |

## Not done

- Moving the edits of a refused slow resume forward. When the depots step forward first, a right laptop has the same readings, and its edits would gain.
- Letting any sleep end an error as cheaply as a reboot. A slow clock that lasts through a sleep is far more common, and its edits would stay slow.
  A sleep ends only a refused error that the uptime showed too, without slewing.
