# A rebuild lost an added `NOT NULL ON CONFLICT REPLACE`

- **Found by** an independent, model-run test of the clients.
- **Symptom.** A write of NULL failed instead of storing the default, and a late row kept its NULL.
- **Cause.** The traced copy lacked the clause. It could therefore give NULL, so the constraint was stored as a CHECK.
- **Fix.** The copy of a nullable column gets `coalesce`, as an UPDATE does since [pub65](pub65-not-null-conflict-clause.md), and the constraint
  stays as declared. Published migrations keep their result.
- **Cost.** The copy is a transform. Other clauses stay open as [mig34](mig34-added-not-null-rejects-replace.md).
- **Tests.** `TransformConflictClauseTest.rebuildAddsReplaceClause`, `repro/clients/added_not_null_loses_conflict_clause.py`.
