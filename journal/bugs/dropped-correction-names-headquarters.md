# A dropped correction did not name the late edit's author

**Found by** an independent, model-run test of migrations.

**Symptom.** If a later version dropped a corrected value, only headquarters was listed as its author.

**Cause.** The review traced corrections that were listed as missed, but not those listed as dropped.

**Fix.** It traces both.

**Cost.** Each review reads the list of dropped values.

**Tests.** `tests/system/corrections/dropped_correction_names_headquarters.py`.
