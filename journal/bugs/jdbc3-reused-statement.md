# A reused statement kept its old snapshot

**Found by** an independent, model-run test of the clients.

**Symptom.** Every write of the connection failed with "database is locked", and read-only transactions missed the site's own commits.

**Cause.** The driver began the next transaction before sqlite-jdbc had closed the statement's previous result.

**Fix.** `OpenQueries.endResult` ends that result first. A read-only transaction also detaches other statements' open results before it
begins.

**Cost.** The unread rows of a result that stays open into a later read-only transaction are copied.

**Tests.** `CallSequenceTest`, `TransactionTest`; `repro/clients/reused_statement_locked.py`,
`repro/sizes/read_only_transaction_is_stale.py`.
