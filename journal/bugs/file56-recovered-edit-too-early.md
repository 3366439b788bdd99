# An edit from a damaged outbox loses to an earlier write

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** An edit that was recorded again from the tables lost to a concurrent write made a day before it.

**Cause.** It gets the time at which the unreadable range began.

**Fix.** None is possible: the damaged page had the only copy of its time, so the file reads the same whether it preceded the other write or followed it.
The two orders are equally likely. The [latest time](file44-recovered-edits-redated.md) is worse, because a damaged site would then overwrite the writes of healthy ones.

**Tests.** `repro/history/recovered_edit_loses_to_earlier_write.py`, an expected failure.
