# A flipped sign bit was not repaired

- **Found by** an independent, model-run test of the fixes. No release had it.
- **Symptom.** 1000 became -31768, and the log did not correct it.
- **Cause.** The test for a single flipped bit ignored that SQLite extends the sign of short integers.
- **Fix.** It accepts the sign bit of each stored width.
- **Cost.** None known.
- **Tests.** `repro/limits/sign_bit_flip_not_repaired.py`.
