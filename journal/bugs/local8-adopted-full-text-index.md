# An adopted full-text index was empty on every laptop

Found by an independent, model-run test of local objects. Searches returned nothing after `init --unreplicated`.

**Cause.** Adoption left all `local_*` objects out of version 1.

**Fix.** It includes the local triggers that name an unreplicated table, and the local objects that they need.

**Cost.** None known. A fleet that was adopted earlier needs a migration that creates the triggers.

**Test.** `repro/usage/adopted_full_text_index_is_empty.py`.
