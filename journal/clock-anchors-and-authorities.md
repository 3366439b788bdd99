# Clock anchors and time authorities

## Problem

Thirteen open bugs had two causes. Edits were dated from sparse readings, and depots decided the time by votes.
Two attempts at single bugs had each broken the history that looks alike (clock27 caused clock33, and clock30 caused clock32).

The invariant: an edit moves only by an error that its own clock is known to have had.

## Anchors

The driver and the watcher already compared both clocks every second, but stored a reading only at a step. The reading that proved an
edit right was lost when the process ended. `ClockAnchorFuzzTest` generates steps, reboots, pauses and delayed refusals, and checks each edit that shares a period without a step with a check.

| Design, cumulative | Misdated edits of checked periods |
|---|---|
| An anchor at each write, with the old solver | 31 of 804, and 16 of 638 with pauses |
| The period before a check takes its error; errors within five minutes stay | 5 of 7,935, and 13 of 6,453 |
| So does the period after a check, unless the uptime disproves that check | 4 of 7,935, and 9 of 6,453 |
| So does an edit within a minute after that period's last anchor | 0 in 4,000 seeds of each kind |

A wider sample took every edit whose boot has a check, without pauses. Of 4,160, 142 were over five minutes off, 13 of them right edits that moved back.
`AnchorChain` follows the uptime across steps that cancel, which left 124 and 5. The examined rest read like a pause of a virtual machine.

| Option | Why not |
|---|---|
| Clamp every edit between its anchors | A model dated 36% too late under pauses that the uptime omits, and 44% too early with anchors only at syncs |
| An anchor in every commit | One more dirty page per commit. No error above five minutes can begin within a minute of an anchor, so two a minute suffice |
| An anchor after the commit | A correction in a pause is then placed after the edit, and a power loss drops the anchor |
| Never revise a passed check | When a fleet's wrong date is corrected, devices would seal future timestamps. Only a depot keeps its earlier times, since it has sealed other edits under them |

## Authorities

A model drew 167,000 groups of agreeing sites from fleets of two to six depots. Half had booted with one wrong time, half of the fleets had a time server,
and that server shared a fifth of the errors. The shares compare the rules; they predict no real rate.

| Rule without trusted time | Wrong groups trusted | Right groups that wait |
|---|---|---|
| Votes: most depots, or any four sites | 74% | 10% |
| An authority alone | 53% | 7% |
| **An authority, with the same sites as witnesses** | 43% | 13% |

An authority alone trusts a rebooted headquarters and one tablet, which the votes refused and `RebootedClockTest` forbids.

Two right depots without headquarters read like two wrong ones. Waiting for ever would let one lost machine stop a fleet without a time server, so most depots go on after
24 hours, during which `sync` and `fleet` name the remedy. Devices never replace an authority.

## Wrong guesses

- **That authorities make the depots' disputes unnecessary.** In `wrong_refusal_moves_edits.py` and `refusal_lost_in_depot_reboot.py`, headquarters refuses a rebooted device,
  which stores the same readings in both. Only the depot knows that its clock was corrected later. So `ClockDisputes`, `ConfirmedClockRecords` and `ProvisionalRefusals` stay.
  One inference went: a confirmation from before a refusal no longer supports it. A confirmation after it is what separates clock30 from clock32.
  One grew: a depot without trusted time allows for its own slewing when it compares two refused devices (clock27). The depot of clock33 has trusted time.
- **That the median could go.** It decides nothing about trust, and keeps a depot that is 4:59 ahead from accepting a device that is 9:50 ahead.
- **That a depot has its neighbors' site records once it has their log.** It only won a race, which the new start-up lost. The first transfer now has an end marker.

What remained open is in [Evidence beyond the uptime](clock-evidence.md).
