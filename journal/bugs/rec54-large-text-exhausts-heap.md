# A large text exhausted the heap of `export` and `syncline sql` (rec54, partly open)

**Found by** a model-run reproduction of the known issues.

**Symptom.** A text of 33.4 million quotes and one euro sign, which is a valid edit, made `export` fail with "out of memory". So does `syncline sql` with that text as a quoted literal.
32 million Cyrillic letters or euro signs, as first suspected, get the ordinary error for an edit over 32 MiB, and 16 million quotes among other characters work.

**Cause.** SQL doubles each quote, and one character outside Latin-1 doubles Java's bytes per character, so each copy has 134 MB.

**Fix.** `export` writes a text over 8 MiB as `CAST(X'…' AS TEXT)`, and the replay decodes that directly. The quoted literal still fails, before any change and with the remedy. No fix was tried for it:
the splitter and the driver each hold up to four copies.

**Cost.** Such a text is not readable in the script.

**Tests.** `export/export_of_quoted_text_exhausts_heap.py`; `export/quoted_literal_exhausts_sql_heap.py`, an expected failure.
