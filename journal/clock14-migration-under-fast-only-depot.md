# An only depot publishes rows under a fast clock

**Found by** the simulator, in a trial that stepped the clock of an only depot.

**Symptom.** A migration's computed rows were dated three hours ahead.

**Cause.** `migrate` refuses only if a verified depot disagrees, and an only depot shares the command's clock.
After a step it asks for `--assume-current`, without naming the clock.

**Fix.** None yet. The uptime shows the step, but a pause reads the same, so a refusal needs a way out for a fleet without an online device.

**Tests.** `repro/history/migration_under_fast_only_depot.py`, an expected failure.
