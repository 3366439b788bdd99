# A valid INSERT without a key failed with "malformed JSON"

**Found by** an independent, model-run test of the clients.

**Symptom.** A generated column or CHECK failed on a default that the INSERT overrode.

**Cause.** The marker row that advances the key counter consisted of defaults.

**Fix.** The marker takes the new row's values of the columns that such an expression reads, and of STRICT columns with a default.
A migration's marker takes every value.

**Cost.** Those values are copied once for each marker.

**Tests.** `AssignedKeysTest`, `DataStatementTest`; `repro/clients/marker_evaluates_default.py`.
