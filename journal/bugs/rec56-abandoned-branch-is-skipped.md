# A subscribed laptop skipped a restored site's abandoned branch

- **Found by** an independent, model-run review of [an earlier fix](restored-author-blocks-subscribed-laptop.md), whose cost it was.
- **Symptom.** A laptop showed a restored author's edit without an earlier one that the author had regained over 64 batches before.
- **Cause.** The author links to no head below the floor of its chain, because that can be a duplicate that was applied again. The floor also passes the end of a real branch while the author writes other partitions.
- **Fix.** Above the floor a duplicate is recognized by its hash. So each seal records the heads of other copies that it sees there, and the author links to them until a batch of their partition has.
- **Still open.** A branch that is already below the floor when the author regains it.
- **Cost.** A value in `_syncline_meta` while such a branch exists, and one more read of the site's own chain for each sealed batch of a partitioned fleet; not measured.
- **Tests.** `partitions/subscribed_laptop_skips_abandoned_branch.py`, `DuplicateDeliveryTest.restoredAuthorLinksToItsAbandonedBranch`, and `restoredAuthorLinksToAbandonedBranchThatItRegainsLate` as an expected failure.
