# An only depot publishes rows under a fast clock

**Found by** the simulator, in a trial that stepped the clock of an only depot.

**Symptom.** A migration's computed rows were dated three hours ahead.

**Cause.** `migrate` refuses only if a verified depot disagrees, and an only depot shares the command's clock.
After a step it asks for `--assume-current`, without naming the clock.

**Fix.** An only depot publishes no computed rows while its uptime shows a forward step since its last confirmed reading.

**Cost.** A pause reads the same, so after one a device must sync first. An error since a reboot is not detected.

**Tests.** `repro/history/migration_under_fast_only_depot.py`.
