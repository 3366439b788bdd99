# A pinned site held a confirmed late edit

**Found by** an independent, model-run test of [the waits for corrections](../correction-waits.md), which had caused it.

**Symptom.** A site that was pinned at a corrected version held a confirmed late edit and its author's later edits, as `predecessor`.

**Cause.** The edit depended on the notice, and its correction on its envelope. In the chain of headquarters both followed an edit of a version above the pin.

**Fix.** While a migration is pending, a late batch does not depend on a held notice, and the confirmed corrections of applied versions do not depend on their envelopes.
Both still require that no earlier batch of headquarters is missing.

**Cost.** On such a site a correction can precede earlier edits of headquarters, as one that commits with its migration does. A correction that updates a row of a held edit still waits for it.

**Tests.** `tests/system/corrections/pinned_site_holds_confirmed_edit.py`, and `UncorrectedEditHistoryTest` for an edit that needs a correction.
