# An author that loaded a snapshot never listed its discarded write

**Found by** an independent, model-run test of migrations.

**Symptom.** Headquarters listed a late write as `missed_migration`, but its author did not.

**Cause.** The notice is a batch in the log. A depot stored only its own rows of it, so its snapshot had none for the author.

**Fix.** Every site keeps the other rows in `_syncline_notice`, and a site that loads a snapshot lists its own. They are purged and erased like dropped values.

**Cost.** One more copy of each listed value on every site. A depot on 0.4.0 does not carry notices.

**Tests.** `tests/system/corrections/snapshot_skips_missed_notice.py`.
