# A device that could not rebuild kept a revoked depot's rows

- **Found by** the project's review of revocation.
- **Symptom.** A device that was pinned below the fleet's version, or had deleted an own batch that the snapshot lacked, went on
  showing rows that only a revoked depot had.
- **Cause.** The only way to remove them replaced the whole replica with a snapshot of the same version.
- **Fix.** Partial. Such a device reports the unconfirmed edits as a rebuild does, and `UnverifiedWriteRemover` undoes them with
  the snapshot's values, by column id. A dropped column gets its default. It undoes none if the table or a transformed column is dropped, or a previous value is hidden by an unapplied edit: the simulator
  showed that taking that edit's value applies it partly. The rebuild stays due and reported, also because a forged value can lack
  a timestamp.
- **Failed attempt.** Giving a hidden previous value the column's default passes the script, but the device then shows NULL in a live
  column whose values were only `'new'` and `'priced'`. An application can copy that into an edit that wins everywhere, so it was discarded. `sync` exits with
  code 1, says that the site may show forged edits, and asks to raise the pin.
- **Cost.** Up to three more snapshot downloads for each revocation.
- **Tests.** `RevokedDepotTest`, `repro/limits/pinned_device_keeps_revoked_rows.py`, `repro/limits/pinned_device_keeps_revoked_dropped_value.py`.
  `repro/limits/pinned_device_keeps_revoked_replaced_value.py` is expected to fail.
