# `restore` reported deferred edits as lost (list11)

- **Found by** an independent, model-run pilot of an application.
- **Symptom.** After a restore across a migration, `restore`, `status` and `fleet` said for a week that the unsent edits were not kept, although there were none.
- **Cause.** Salvage recorded a deferral as a loss, and nothing removed that when the site had taken the edits over.
- **Fix.** A deferral is no loss. Its marker has its own warning, which ends with it, and `restore` says to keep the directory until then.
- **Cost.** None.
- **Tests.** `restore/restore_reports_loss_without_unsent_edits.py`, which now waits for the takeover and also checks the output of `restore`. `LostWorkTest` expects the new wording.
