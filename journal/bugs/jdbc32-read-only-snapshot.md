# A read-only transaction had no snapshot

**Found by** an independent, model-run test of frameworks and clients.

**Symptom.** Under READ_COMMITTED, two queries saw different states.

**Cause.** The isolation level was tested before the read-only flag.

**Fix.** A read-only connection always begins a transaction.

**Cost.** None measured.

**Tests.** `repro/clients/read_only_without_snapshot.py`.
