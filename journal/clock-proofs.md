# Clock readings that fit two histories

## What a proof must show

Laptop A and laptop B write one cell without having seen each other's write. B's clock is right, and it writes at the true time T.
In history 1 A writes before T, and in history 2 after T. If every machine can observe the same in both, any program picks the same winner in both, and is wrong in one.
Holding both edits for a person is no way out: one history of each pair has promises that the edit merges (B1, P5), and nobody need know what a clock showed days ago.

| Evidence that a program could record | Why it is equal in each pair |
|---|---|
| Wall time, uptime, monotonic and raw clocks, sleep, boot id | The tables give the same readings, also at each shutdown. No clock is slewed |
| File times and system logs | They have wall times. Where a row says "plain", nothing else writes a file between the listed events |
| The hardware clock | It is the only clock that runs during a sleep or while the machine is off, and it equals the wall clock: each step sets it, and its own errors cause the wrong resumes and boots |
| A time service, or any other network peer | None is reachable, except at the listed checks |
| Steps that no process saw | The kernel keeps only their sum, until the next boot. The machines have no audit log, which Syncline cannot require |
| A plain client's commit | It runs only SQLite's own functions, which read the wall time |
| A virtual machine's pause | The hypervisor restores all of the guest's counters, and reports nothing |

Each history starts with a passed check at 0:00, and ends with one. Times are true times; "reads" is the wall clock. Syncline may run at every moment, except where a row says "plain".

## The pairs

| Bug | History 1: B must win | History 2: A must win | Both show | Winner |
|---|---|---|---|---|
| time6, resume | A sleeps 1:00 to 3:00 and resumes 2 h fast. It writes at 3:00 and sleeps until 15:00. It is set back 2 h | A sleeps 1:00 to 5:00. It writes at 5:00, sleeps until 15:00 and resumes 2 h fast. It is set back 2 h | Sleeps of 4 h and 12 h, a write that reads 5:00, a step of -2 h. T = 4:00 | B |
| time6, boot | A is off until 3:00, boots 2 h fast and writes. It is off until 15:00, boots still fast, and is set back 2 h | A is off until 5:00 and writes. It is off until 15:00, boots 2 h fast, and is set back 2 h | A boot and a write that read 5:00, a boot that reads 17:00, a step of -2 h. T = 4:00 | B |
| time20, back | A sleeps 1:00 to 3:00 and resumes 2 h fast. It writes, is set back 2 h at 4:00, is off from 5:00 to 20:00 | A sleeps 1:00 to 5:00. It writes, is set back 2 h at 6:00, is off from 7:00 to 20:00, and boots right | A sleep of 4 h, a write that reads 5:00, a step of -2 h an hour later, a boot that reads 20:00. T = 4:00 | B |
| time20, forward | A sleeps 1:00 to 5:00, is set ahead 2 h, writes, is off until 20:00, and boots right | A sleeps 1:00 to 7:00 and resumes 2 h slow. It is set ahead 2 h, writes, is off until 20:00 | A sleep of 4 h, a step of +2 h, a write that reads 7:00, a boot that reads 20:00. T = 6:00 | B |
| time22, slow | A is set back 2 h and refused. It sleeps 2:00 to 4:00, resumes right, writes, is off until 20:00, and boots right | A is set back 2 h and refused. It sleeps 2:00 to 6:00, writes, is off until 20:00, and boots right | The refusal, a sleep of 4 h, a write that reads 4:00, a boot that reads 20:00. T = 5:00 | A |
| time22, fast | A is set ahead 2 h and refused. It is off from 2:00 to 3:00, boots still fast, writes, is off until 20:00, and boots right | A is set ahead 2 h and refused. It is off from 2:00 to 5:00, boots right, writes, and is off until 20:00 | The refusal, a boot and a write that read 5:00, a boot that reads 20:00. T = 4:00 | B |
| open4, boot (plain) | A is off until 3:00, boots 2 h fast, writes, is off until 9:00, and boots still fast | A is off until 5:00, writes, is off until 9:00, and boots 2 h fast | A boot, a write and a shutdown that read 5:00, a boot that reads 11:00, a refusal by 2 h. T = 4:00 | B |
| open4, pause (plain) | A is refused by 2 h at 1:00, writes at 3:00, is set back at 6:00 | A is refused by 2 h at 1:00, is set back at 2:00, writes at 5:00 | The refusal, a write that reads 5:00, a sum of steps of -2 h at 7:00. T = 4:00 | B |
| open4, size | A is off until 5:00, boots 1 h fast, writes, is off until 5:20, and boots right | A is off until 5:20, boots 40 min fast, writes, and reboots right | A boot and a write that read 6:00, a boot that reads 5:20. T = 5:10 | B |
| open5, boots | A and the depot are off until 3:00. A boots 2 h fast, writes and is refused. Both are off until 20:00 and boot right | Both are off until 5:00. The depot boots 2 h slow. A writes and is refused. Both are off until 20:00 and boot right | Boots that read 5:00 and 3:00, a write that reads 5:00, a refusal by 2 h. T = 4:00 | B |
| open5, sleep | A sleeps 1:00 to 3:00, resumes 2 h fast, writes and is refused. Both are off until 20:00 and boot right | A sleeps 1:00 to 5:00, writes and is refused by a virtual depot that was paused for 2 h. Both are off until 20:00 and boot right | A sleep of 4 h, a write that reads 5:00, a depot with 3 h of uptime that reads 3:00. T = 4:00 | B |
| open5, fleet | A and the only depot are off until 3:00, boot 2 h fast and agree. A writes. All machines are off until 20:00 and boot right | They are off until 5:00, boot right and agree. A writes. All are off until 22:00 and boot 2 h slow | Boots, a check and a write that read 5:00, boots that read 20:00. T = 4:00, and B is off afterwards | B |
| open6, unseen | A is off until 3:00, boots 2 h fast, writes, is off until 20:00, and boots right | A is off until 5:00, writes, is off until 20:00 | A boot and a write that read 5:00, a boot that reads 20:00. T = 4:00 | A |
| open6, authority | The same, and the authority and its witnesses boot and check with A, as fast as A | The same, with right clocks | The same, and checks that pass | A |
| open6, virtual | A is set ahead 2 h at 3:00, writes, is off until 20:00, and boots right | A is paused 3:00 to 5:00, is set ahead 2 h, writes, is off until 20:00 | A step of +2 h, a write that reads 5:00, a boot that reads 20:00. T = 4:00 | A |
| open6, two steps (plain) | A is set ahead 1 h at 1:00, writes at 2:00, and is set ahead again at 8:00 | A writes at 3:00, and is set ahead 2 h at 8:00 | A write that reads 3:00, a sum of steps of +2 h, a refusal. T = 2:30 | A |

A pair proves that one of its histories goes wrong. Which one is a choice, and the loser's site lists its value either way. B wins where it can, because a fast clock must not (B9). The exceptions:

| Pair | Why a fast clock can win |
|---|---|
| open6, unseen and authority | No reading shows an error or its size |
| open6, virtual | Each pause of a virtual machine before a reboot would otherwise move right edits by its length |
| open6, two steps | One step is more common than two, and the other outcome would move the edit by more than its error |
| time22, slow | A slow clock usually lasts through a sleep, and its edits would stay slow |

The proofs cover these readings, not each case of a bug. **They assume that no time service is in reach.** With one, `maxerror` after a resume or boot decides time6, time22 and the backward step of time20.
[That is built](bugs/time6-confirmed-edit-moves-back.md), but a resume does not reset `maxerror`, so the first anchor after a sleep proves nothing. Windows and macOS also know whether they are synchronized, which Syncline does not read.

An independent, model-run review checked the first version. It found that a shutdown told the histories of "open4, boot" apart, and that time6's boot and time22 had no pair. Those four rows were written afterwards.

## The 72 histories of one error

A run on real processes misdated an edit in 42 of them before [time7](bugs/step-after-sleep-keeps-advantage.md) was fixed. `SingleClockErrorTest` now runs them, with and without an earlier sleep
and a time service, and requires each edit to get its true time in some history with the same readings.

| Cause | Histories | State |
|---|---|---|
| A resume or boot begins the error, another ends it, and nothing measures it | 16 | open6, unseen |
| A known error ends in a resume or boot, and a reboot follows before the next check. The edit between them is right, or has the error | 11 | time22. In 4, a right edit moves forward |
| A resume begins or ends an error that only a refusal shows, and the uptime shows no step before the next check | 4 | The readings of "open5, sleep", with a depot that is corrected instead of A |
| An edit under a slow clock only keeps its time | 9 | No promise is broken: it neither gains nor moves |
| A step begins the error, and a resume ends it before any check | 2 | time21, open |

## No proof

- **time21.** The laptop has the same readings if the depots reboot into another time and it is set to that. But the depots could report that they have not rebooted. That is not built.
- **open8.** If the damage destroys every copy of an edit's time, an edit before T and one after T leave the same file. But a plain client's trigger writes one copy, and a second one in another table
  would survive the script's damage, for one more page in each commit. That is not built.
