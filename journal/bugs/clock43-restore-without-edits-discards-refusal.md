# A restore over a file without unsent edits discarded its refusal (partly open)

- **Found by** an independent, model-run test of the fixes to clocks.
- **Symptom.** Later edits of the fast clock won.
- **Cause.** Clock events were copied only with unsent edits.
- **Fix.** If neither file has unsealed edits, the restored one takes the events of the replaced one. If the backup has some, the events that date them must stay, and the refusal is still lost.
- **Cost.** None measured.
- **Tests.** `repro/history/restore_without_edits_discards_refusal.py`. `repro/history/restore_of_edits_discards_refusal.py` fails.
