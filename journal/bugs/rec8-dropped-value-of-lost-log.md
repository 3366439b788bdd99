# A rebuild removes a dropped value without listing it

- **Found by** an independent, model-run test of restores.
- **Symptom.** A laptop has the only copy of a depot's write and loses `log.db`. A migration drops the column, and the depot is revoked. No site lists the value.
- **Cause.** Only headquarters and the author list a late value that a migration drops. The laptop discarded it before the rebuild could report it.
- **Fix.** A device that finds its log empty after an earlier sync stores its greatest merged clock. A migration then lists there the late dropped values of every author up to that clock. The first version did so whenever the log skipped applied entries, which each snapshot load causes too, so ordinary laptops would have listed other authors' values.
- **Not covered.** A write that the laptop got in a snapshot, an older copy of `log.db`, and an `unpin` between the loss and the next sync. None was tested.
- **Cost.** The metadata entry `log_loss_clock`, and on such a device a scan of the table's row clocks in a migration that drops a column while it has late edits; not measured.
- **Tests.** `restore/rebuild_removes_dropped_value_unlisted.py`.
