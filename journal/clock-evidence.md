# Evidence beyond the uptime

## Problem

Five wrong answers had been proposed as limits, and the [review](review-0.4.0.md) named evidence for each that could be recorded. A sixth was
unlisted: a device's unsent edits moved back when the whole fleet did. Each choice below records or asks; `StepSolver` gained no case.

## Steps, sleep and slewing (clock9, clock26, clock44)

An anchor now has a `MachineState`. Where that makes the error a measurement, `DerivedChecks` turns the anchor into a check, and the solvers treat it like a depot's.
`MachineStateFuzzTest` runs 500 generated histories: no right edit moves, and no other is over five minutes off.

| Option | Why not |
|---|---|
| Count every forward step as an error, on any machine | A virtual machine that was paused for three days and then rebooted would have its edits moved by three days |
| Count a machine without an answer as physical | A container in a virtual machine has no `systemd-detect-virt`, and pauses whenever its host sleeps |
| Use the raw monotonic clock as the uptime | Every start would load a native library, and a slewed depot would see a step every 12 seconds and drop its links |
| Read the scheduler's clock in `/proc/self/sched`, which needs no native code | It was 1.3% behind the uptime on the test machine, probably by stolen time |
| Record whether the refusing depot is virtual | It changes no outcome. After enough sleep the refusal counts either way, and without it the device's uptime decides |
| Let the device alone decide that its sleep explains a refusal | It cannot tell whether the depot's dispute came from itself or from a third clock, so `Hello` carries the sleep |

The price of clock44 is its other history: a paused, isolated depot now moves the edits of a right laptop that has slept, if both reboot and no third clock is seen.

## The fleet's step (clock41)

An edit gets the time that the fleet had when it was made. `FleetStepDetector` finds the step in the depots' confirmed readings, and `Welcome` carries it. That replaces the rule that only depots had.
Keeping every edit up to the device's own step would have been simpler, but a tablet that stays offline with the old time would then win for days.
A reboot leaves no measured step, and there the edits still move back, so that a fast depot and tablet win nothing.

## A damaged outbox (file56)

The first guess was that the anchors suffice. They do not: most are deleted as redundant, and none says which row was written when.
Keeping all of them with hashes of the writes would add thousands of events to each seal's solver, so the evidence is a table that only salvage reads.

| Option | Outcome |
|---|---|
| Each write's time, with hashes of its values | Built first, in `9554809e`. It skipped intervals above 2,000 records or 4 MB and those with an unreconciled write, and a converted value matched no hash |
| The same without size limits, and with rules for unfinished writes and derived columns | Not built. It would repeat the reconciler. And a write that is recorded again has the present schema version, so it cannot precede the migration |
| A copy of every record | A photo would be stored three times while its laptop is offline |
| **A copy of every record, with a hash for each cell above 4 KiB** | Chosen. Restored records need no matching, so their times, order and schema versions are exact |

A large cell that a later write has replaced is in no table. It is restored as an empty value, in one transaction with that write.
The schema repair does not reconcile, which was overlooked: `RecoveredWriteTimeTest` failed its three cases with skipped AFTER triggers.
A full reconciliation would date the lost writes too late, so salvage repairs only the statements that have an inexact record.

## Unsent edits in a snapshot (file24)

| Option | Why not |
|---|---|
| Use the depot's later refusal | It comes after every site has merged the timestamps and dropped the overwritten values, and never if the laptop is lost |
| Give the edits their earliest times after any reboot | That was file57 |
| Accept a file that reads within five minutes of the depot's clock | A file that is as old as the error passes |
| **Ask the operator when the file was written** | Chosen |

## What could not be deleted

`ClockDisputes`, `ConfirmedClockRecords` and `ProvisionalRefusals` carry a third clock's word to a refused device, which now also protects a laptop that has slept.
The fleet's step is read from the same records. `AgreedClock` stays for [its earlier reason](clock-anchors-and-authorities.md#wrong-guesses).

Restoring the lost cases of `ClockMonitorTest` showed that authorities had dropped a rule: trust that only rebooted devices had given survived any number of devices with trusted time.
