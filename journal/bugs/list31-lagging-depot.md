# A depot that received a write late makes its author list it (list31, open)

- **Found by** a model-run audit of the journal, as the cost of [list1](late-delivery-loses-unlisted.md).
- **Symptom.** A laptop that returns through a depot which first served two weeks after its write lists that write as `undetermined`, although the winner had seen it.
- **Cause.** A depot knows only when its own log received an entry, and that is no bound for the first depot that had it.
- **Fix.** None was tried. A range must carry the time at which the fleet first had it, which needs a field in the protocol and a column in `log.db`.
  Ignoring the arrivals of other depots' streams would bring list1 back.
- **Test.** `conflicts/lagging_depot_lists_known_overwrite.py`.
