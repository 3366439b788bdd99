# `onChange` listed key values in the order from before a rebuild

- **Found by** an independent, model-run test of the clients.
- **Symptom.** After a rebuild reordered a primary key, the application reloaded another row.
- **Cause.** `MergeResult` holds keys in the catalog's order, which is permanent.
- **Fix.** `ChangeReporter` lists no keys if the declared primary key has another order.
- **Cost.** Listeners reload such tables whole.
- **Tests.** `repro/clients/listener_has_old_key_order.py`.
