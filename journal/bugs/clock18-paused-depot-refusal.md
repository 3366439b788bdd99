# A paused depot's refusal counted as slewing

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** A depot lost two hours in a pause and refused a correct laptop, whose edits moved back at a sync 20 hours later.

**Cause.** A pause that stops both of the depot's clocks leaves it confirmed. [Slewing](clock3-slewed-correction.md) was assumed unless the laptop's uptime contradicted it.

**Fix.** After a [disputed](clock21-refusal-lost-in-depot-reboot.md) refusal, slewing is assumed only if the device's own uptime has measured the error too.

**Cost.** A paused depot that meets only one rebooted device before it is slewed has no evidence for a dispute, and that device's edits move back.

**Tests.** `RestampingTest`; `repro/history/paused_depot_refusal_counts_as_slewing.py`.
