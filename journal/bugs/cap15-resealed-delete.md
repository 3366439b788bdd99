# The upgrade deleted a key of another spelling

**Found by** an independent, model-run test of the fixes for clients and clocks.

**Symptom.** A rejected DELETE of '007' became one of another site's '7'.

**Cause.** The sealed batch holds only the number 7.

**Fix.** The DELETE is sent only if the site has a row clock for that spelling, or the column stores other numbers and pads none to a greater length. The spelling itself is lost, so a column's only unusual key can still be mistaken; the other row's author then gets a conflict.

**Cost.** None measured.

**Tests.** `repro/clients/upgrade_deletes_other_spelling.py`, `repro/regressions/upgrade_drops_plain_delete.py`.
