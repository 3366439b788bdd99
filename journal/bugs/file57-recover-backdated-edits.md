# `recover` backdated a rebooted laptop's edits

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** With correct clocks, an unsent edit from a rebooted laptop's snapshot lost to an earlier write.

**Cause.** `snapshot` cleared the wall times after any reboot.

**Fix.** It clears them only if the clock was refused, or the uptime shows a step of over five minutes.

**Cost.** A laptop that boots fast by less than the file's age writes the same file as a correct one does later. That rarer case keeps its advantage.

**Tests.** `repro/history/recover_backdates_correct_edit.py`.
