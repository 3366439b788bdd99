# A busy depot postponed a comparison past four days

- **Found by** an independent, model-run review of the guarantees.
- **Symptom.** While three laptops downloaded over slow links, a fourth kept serving a value that had been damaged for five days.
- **Cause.** A depot with three open rounds postponed every comparison, and its own, however long they had been due.
- **Fix.** A site with rows that are due after their four days marks its requests as urgent, and rounds do not postpone those. A depot of an earlier release ignores the mark.
- **Still open.** A depot postpones any request while eight wait. Without that limit, each `sync` of a storm would run until one core had compared all replicas.
- **Cost.** When laptops reconnect together, comparisons can take one core of the depot, and the `sync` of up to eight laptops at a time ends later; not measured.
- **Test.** `corruption/busy_depot_postpones_overdue_comparison.py`.
