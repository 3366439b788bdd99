# An UPDATE showed on an earlier row with the same key (hold17)

- **Found by** a model-run review of the holds.
- **Symptom.** A site that was over ten days behind showed an UPDATE on a row that had since been deleted and inserted again, until it merged those two edits.
- **Cause.** The author had collected the INSERT's timestamp, so the UPDATE named none. Only an absent row was checked against the author's cut.
- **Fix (from feature level 4).** Invariant: an UPDATE whose INSERT is collected applies only after everything that its author can have collected about that row. It waits while an announced cut
  is uncovered, and for a held DELETE and INSERT of its key before the author's horizon. The wait for a lost cut expires like that of an absent row.
- **Failed attempt.** The first fix checked only stored rows. The generated test showed that an earlier INSERT in the same replay still satisfied the UPDATE of an absent row.
- **Still open.** Below feature level 4 no batch announces a cut. Every UPDATE of an old row would need the ten-minute wait of hold8, which is worse than the bug.
  There is also a case of [hold15](hold15-update-awaits-replace.md) at level 4: a held INSERT is taken for a REPLACE while its DELETE is in transit.
  Waiting for every held INSERT would [hold a pinned laptop's edits](replace-holds-edits-at-pinned-laptop.md) again.
- **Cost.** During a catch-up of over ten days, updates of old rows can pass through the quarantine. Cuts are stored for all authors together, so one uncovered cut holds such
  updates of every author; if no site has those entries, for ten minutes, or until a dead depot is revoked. While a site holds a batch that is over ten days older
  than a merged one, it decodes the latter twice. Speed was not measured.
- **Tests.** `BatchSchedulerTest`: `holdsUpdateOfAReinsertedRowWhoseClockIsCollected`, `holdsUpdateWhileTheCollectedReinsertIsHeld`, `appliesUpdateOnceTheLostCutOfItsAuthorHasExpired`, `showsNoUpdateOnAnEarlierRowInGeneratedHistory`.
  The open parts: `holdsUpdateOfAReinsertedRowBelowFeatureLevel4`, `holdsUpdateOfAHeldReinsertBelowFeatureLevel5`.
