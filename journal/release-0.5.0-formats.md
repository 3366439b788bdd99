# Versions for the fixes of 0.5.0

**Problem.** Several fixes change the capture triggers, add a table, or publish a recipe that 0.4.0 would run with another result.

| Option | Outcome |
|---|---|
| Keep version 4, and add only what 0.4.0 ignores | Nothing would recreate the capture triggers, or stop a process of 0.4.0 beside them |
| Version 5 of `data.db` and `control.db`, and feature level 5 | Chosen. The checks of the upgrade from 0.3.0 apply unchanged |
| Also raise a fleet from level 3 to 4 once its last 0.3.0 site runs 0.4.0 | Not built. Such a fleet stays at level 3 until every site runs 0.5.0, or `raise-level` passes them |

The fixtures of 0.4.0 were written by its unchanged code, before any format changed. They have no partition and no corrected migration; scripts that run
the released 0.4.0 cover those.

**Not covered.** The simulator cannot combine `--partitioned` with `--previous-release`.

**Wrong guess.** `distribution/test-upgrade.sh` failed twice in a run beside other work. The cause was its fixed ports, which a concurrent run had.
