# A clock refusal never reached the admin page

- **Found by** an independent, model-run test of the admin page in a browser.
- **Symptom.** The page was healthy while a laptop was refused.
- **Cause.** A depot dropped the record while its own clock was unconfirmed.
- **Fix.** `ClockRefusals` keeps the records until the confirmation, and discards them if the clock steps or is outvoted.
- **Cost.** One record in memory per refused site.
- **Tests.** `repro/admin/clock_refusal_of_isolated_depot.py`.
