# Headquarters does not list a dropped value that arrives in a snapshot (list34)

- **Found by** a model-run review of the [checkers' exemptions](../checker-exemptions.md). `DroppedValueRule` requires no entry at headquarters
  for a value that precedes its last snapshot, although the guarantees have no such exception.
- **Symptom.** A pinned depot merges a laptop's late write, and then applies the drop of its column. Headquarters, which was stopped, loads that
  depot's snapshot, because the depot has lost `log.db` or because its own `data.db` is corrupt. Only the laptop lists the value, and only for 30 days.
- **Cause.** Headquarters gets the snapshot's list, and a depot lists only what it merges after the drop. If the depot
  had migrated first, headquarters lists the value in both cases.
- **Fix.** When a depot applies a drop, it lists the late values of every author that its rows show, as headquarters does. Its snapshot then has them in either order.
  A late value that another write has replaced on the depot before the drop is a conflict of its author instead.
- **Cost.** If a depot has merged any edit that a drop lacked, that migration scans the table's row clocks under the write lock. Not measured.
- **Test.** `tests/system/snapshots/headquarters_snapshot_omits_late_dropped_value.py`.
