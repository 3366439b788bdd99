# A wrong date after a reboot ended corrections

**Found by** an independent, model-run test of the core.

**Symptom.** The only depot served for seconds with a date a year ahead, and deleted every shadow replica.

**Cause.** The correction period ended by a clock that nothing had confirmed.

**Fix.** A shadow expires only while the clock allows retention. Headquarters creates the shadow of a corrected migration whatever its clock says.

**Cost.** Under such a clock, all corrections wait.

**Tests.** `tests/system/corrections/wrong_boot_date_ends_corrections.py`.
