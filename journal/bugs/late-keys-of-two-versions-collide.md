# Corrections of two versions gave two rows one key

**Found by** an independent, model-run test of earlier tests' leads.

**Symptom.** With 120,000 late rows for each of two files that fill one table, a few rows were lost on every site.

**Cause.** A late key is a hash in a range of 2^31, and was checked only against its own shadow replica.

**Fix.** A key is skipped if another version's correction has inserted it at headquarters. A range for each version would make collisions within a version, whose keys depend on the order of arrival, 255 times as frequent.

**Cost.** One lookup per written table for each new key.

**Tests.** `corrections/late_keys_of_two_versions_collide.py`.
