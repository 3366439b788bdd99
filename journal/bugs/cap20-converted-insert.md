# An INSERT whose untyped key 0.2.0 sent as a number left two rows

**Found by** an independent, model-run test of the fixes for clients.

**Symptom.** The author had the rows '1002' and 1002, and its `sync` failed. Other sites had only 1002.

**Cause.** Depots accepted the INSERT of the number, and the content comparison copied that row to the author.

**Fix.** `ConvertedInserts` recognizes a text row without a row clock, beside a numeric row that this site inserted but got only from a comparison. The site deletes the number and inserts the text.

**Cost.** The new edits have the time of the comparison. If either row was edited since, or its row clock is collected, both stay and the difference is listed.

**Tests.** `repro/clients/upgrade_strands_untyped_insert.py`.
