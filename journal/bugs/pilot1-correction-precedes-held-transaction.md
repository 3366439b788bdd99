# A correction shows a part of a held transaction

- **Found by** an independent, model-run test of five weeks of ordinary use.
- **Symptom.** Two corrected files used one late transaction. Migrated sites showed the rows of the first file's correction while they held the transaction for the second, for as long as headquarters was down.
- **Cause.** A late batch depended on its corrections, but no correction depended on a late batch.
- **Fix.** Invariant: a correction applies no earlier than the held late batches of its run, which the next confirmation of its version names. They then form a unit. Each replay examines that wait, because two stored waits for each other would never end.
- **Rejected.** The clocks that headquarters announces before each correction are stored only as a maximum. A correction would then await every later edit of an author that keeps saving.
- **Wrong guess.** The corrections that commit with a migration first had that dependency too, which hid the site's own edits in 15 of 16 generated histories. They are exempt, and the next replay applies their late batches.
- **Cost.** A late batch that is held for another reason, such as a missing row, delays that migration's further corrections, and so other authors' late edits. A correction and its late batches commit as one unit.
- **What remains.** A correction can still precede a late batch or a confirmation that has not arrived (late25 in the known issues).
- **Tests.** `UncorrectedEditHistoryTest.correctionCommitsWithItsLateTransaction`, and `corrections/correction_shows_part_of_held_transaction.py`.
