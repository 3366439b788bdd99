# A site with late edits cannot migrate without headquarters (open)

**Found by** comparing the costs of [the waits for corrections](../correction-waits.md) with the promises.

**Symptom.** While headquarters is down, a site with a late edit stays on its version, and holds other sites' edits that need the new one. That breaks B3 and D3.

**Cause.** Only headquarters computes a correction, and migrating without it would hide the site's own work ([late1](late1-own-edit-hidden.md)).

**Attempt: provisional results.** The site would run the file on its own rows, and show that result until the correction replaces it. An experiment tried the most favourable case:
the site's run was the real `Corrector` on a copy of headquarters, with the recipe and the shadow replica, and only laptop A's jobs 5 and 7. Headquarters then corrected laptop B's jobs 3 and 9, and A's after them.

| The file gives the rows of `tag` | Keys of A's rows, provisional and real |
|---|---|
| Assigned keys for `SELECT DISTINCT` | Equal |
| `min(id)` or `id + (SELECT max(id) …)`, with a foreign key | Equal |
| `max(id)` of a group | Equal in this history |
| A rank, `(SELECT count(*) FROM job j WHERE j.id <= job.id)` | The provisional keys 2 and 3 of jobs 5 and 7 are the real keys of jobs 3 and 9. Nothing was listed |

In the last case, A's UPDATE or DELETE of its own provisional row would reach B's row on every site, and no site could tell. That is worse than the wait, so the design was dropped.

**Not tried.** Provisional results only for files whose late keys are hashes. They would still need rows that do not replicate, an undo for them that keeps the application's edits,
and an exemption from content comparison. A subscribed device has neither the file nor all of its inputs.

**Test.** `UncorrectedEditHistoryTest.siteWithLateEditAppliesNewerEditsWithoutHeadquarters`, an expected failure.
