# A site with late edits cannot migrate without headquarters (open)

**Found by** comparing the costs of [the waits for corrections](../correction-waits.md) with the promises.

**Symptom.** While headquarters is down, a site with a late edit stays on its version, and holds other sites' edits that need the new one. That breaks B3 and D3.

**Cause.** Only headquarters computes a correction, and migrating without it would hide the site's own work ([late1](late1-own-edit-hidden.md)).

**Not fixed.** Keeping both promises needs provisional results on the site, which were not tried.

**Test.** `UncorrectedEditHistoryTest.siteWithLateEditAppliesNewerEditsWithoutHeadquarters`, an expected failure.
