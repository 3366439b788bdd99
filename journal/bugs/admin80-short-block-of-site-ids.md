# A bulk enrollment can reserve too few site ids

**Found by** comparing the manual's two limits on site ids with the code.

**Symptom.** An `enroll --csv` that needs a new block of ids fails about once in 248 times with "a concurrent enrollment used the reserved site ids", if it needs over 768 of the block's ids.
Repeating the command works. Only the unit test has shown it.

**Cause.** `SiteIdBlocks.reserveBlocks` counted 1,024 ids for the last block, of which 256 belong to migrations and corrections.

**Fix.** It counts the usable ids. The manual and the error message give the true limit, 261,887.

**Cost.** None.

**Test.** `SiteIdBlocksTest`.
