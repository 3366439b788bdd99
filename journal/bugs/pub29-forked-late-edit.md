# A restored laptop's late edit missed a migration, unlisted

- **Found by** an independent, model-run test of migrations.
- **Symptom.** An INSERT that `sync replaced-1` delivered after a migration was not converted and not listed.
- **Cause.** Lateness was judged by one clock per author, and the restored copy had already sent a later edit.
- **Fix.** A site that has the author's last included edit treats every further batch of an older version as late.
- **Cost.** An edit that two copies sealed can be listed needlessly. A write that a transform ignores is still judged by the
  clock alone.
- **Tests.** `repro/schema/restored_laptop_late_edit_unlisted.py`.
