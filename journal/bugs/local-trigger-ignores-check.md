# A merge ignored the CHECK constraints of local tables

**Found by** an independent, model-run test of the clients.

**Symptom.** A local trigger stored a row that violates its table's CHECK. Nothing was listed, and `integrity_check` failed.

**Cause.** `ignore_check_constraints`, which merged rows need, also covers the statements of triggers.

**Fix.** While such a trigger fires, `LocalConstraints` turns the pragma off and removes the CHECKs of the written replicated tables, within the transaction.
Emulating a CHECK with a BEFORE trigger was rejected, because that sees neither the assigned rowid nor a default that REPLACE substitutes.

**Cost.** If both a local and a written replicated table have a CHECK, each such merge parses the schema twice more.

**Tests.** `LocalConstraintsTest`; `local_trigger_ignores_check.py`.
