# An equal total hid a lost increment

**Found by** an independent, model-run test of migrations.

**Symptom.** A counter stayed one too low, and nothing was listed.

**Cause.** The review dropped a lost correction whose value equals the winner's.

**Fix.** If that value is a number that no late write copies, and is no key, its causes are listed as `possibly_missed`.

**Cost.** An application that has computed the same total by itself causes a needless entry.

**Tests.** `tests/system/corrections/equal_total_hides_lost_increment.py`, `CorrectedRowTest`.
