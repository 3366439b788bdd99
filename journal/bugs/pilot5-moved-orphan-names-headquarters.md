# A moved row's violation names headquarters as its author (pilot5, open)

- **Found by** an independent, model-run pilot of five weeks.
- **Symptom.** A laptop adds a child whose parent is deleted elsewhere, and a corrected file moves that child. Every `review` names headquarters, and the laptop's omits the orphan.
- **Cause**, by reading. The author is the last writer of the constraint's columns, which is the migration or its correction. A moved row does not record the author of its source.
- **Fix.** None has been tried.
- **Test.** `conflicts/moved_orphan_names_headquarters.py`, an expected failure.
