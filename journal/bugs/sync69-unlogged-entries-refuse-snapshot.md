# A laptop refused every snapshot of a restored depot (sync69)

- **Found by** one simulated history without log retention. The scripts were constructed from the code; the first gives the same message on 0.4.0.
- **Symptom.** Each round failed with "the depot's snapshot lacks edits", although the depot had regained every edit from its author.
- **Cause.** The laptop's vector kept entries of the depot's lost stream, which its log could not relay. [`UnloggedEntries`](sync18-restored-only-depot.md) discards such entries,
  but ran only after the other message for that loss, which a round that must replace its tables never reaches. It also ran only in fleets with one depot.
- **Fix.** Either message starts the check, with any number of depots. It still discards nothing unless the snapshot provably has every edit.
- **Cost.** One snapshot download per device and day while a loss is reported, now also in fleets with several depots. The first round still fails.
- **Tests.** `partitions/unlogged_entries_block_subscription_change.py`, `restore/restored_depot_refuses_unlogged_entries.py`.
