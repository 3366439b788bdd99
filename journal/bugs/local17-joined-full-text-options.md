# A joined site lacked full-text options

Found by an independent, model-run test of local objects. It ranked search results differently.

**Cause.** The join created each virtual table without the rows of its shadow tables.

**Fix.** It copies them from the empty database that has run the migrations.

**Cost.** None known.

**Test.** `JoinedLocalObjectsTest`, `repro/usage/join_loses_full_text_options.py`.
