# The upgrade redirected edits after a key change

- **Found by** an independent, model-run test of large replicas.
- **Symptom.** After a key change to `'J' || id`, unconfirmed edits went to keys without the prefix.
- **Cause.** The repair of converted keys tested the identity of a row, which stays an integer by design.
- **Fix.** It tests the stored values.
- **Cost.** None known.
- **Tests.** `repro/regressions/upgrade_rewrites_formatted_keys.py`.
