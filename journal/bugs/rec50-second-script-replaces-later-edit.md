# A script replaces the later edit of another site's script

- **Found by** an independent, model-run test of the replay of exports.
- **Symptom.** Two exported scripts write one value and run on different sites. The second wins even if its edit is the earlier one. It prints the replaced value.
- **Cause.** A replayed write gets a new timestamp. Only the site that ran the script has the original clock, in `local_replayed_write`.
- **Failed attempt.** `ReplayMarker` carried the original clock, and `EditCursor` gave it to the replayed edit. The scripts then gave the later value in both orders.
  But a migration counts each edit up to one clock of its author as included, and such an edit can precede that clock. On a laptop that had synced an edit before a migration and ran a script after it,
  a dropped value was no longer listed, and a corrected file was applied without its correction. That gives [rcd9 and rcd10](rcd9-copy-hides-late-values.md) to laptops that were never copied. It was undone.
- **Not built.** Sending the original clock beside the new one needs a new record in batches and snapshots. Refusing the script would also refuse that of the later edit. [The earlier fix](replay-on-second-site-drops-later-edit.md) covers the other order.
- **Test.** `export/replay_on_second_site_overwrites_later_edit.py`, as an expected failure.
