# A full-text index over a REAL column becomes corrupt for an older client (open)

**Found by** an independent, model-run test of the clients.

**Symptom.** After a merge of 0.1 + 0.2, SQLite 3.40 does not find "0.3". After it deletes the row, a prefix search reports a malformed database.

**Cause.** The index stores the tokens of the value's text. The bundled SQLite prints 17 digits and clients before 3.52 print 15, so the client's trigger deletes other tokens than sync inserted.

**Fix.** None yet. These options were reasoned, not built:

| Option | Obstacle |
|---|---|
| Sync prints 15 digits | The driver and newer clients then delete other tokens |
| Rewrite the stored triggers to format real numbers | `'rebuild'` reads the content table directly. A rebuild by the driver or a migration would then corrupt an index that works today |
| That, and point `content=` at a generated view with the same formatting | The most promising. Migrations, salvage and repair find the content table by its name, and a view would block column changes. `printf` must also agree between versions |
| Refuse the index in `migrate` | It works for applications that use only the driver, and a plain client can still create it |

**Cost.** None.

**Tests.** `full_text_real_column_corrupts.py`, an expected failure.
