# A driver on another site blocked an upgrade (admin38)

**Found by** an independent, model-run test of upgrades.

**Symptom.** The upgrade was refused while a process had a plain connection to the site and the old driver on another.

**Cause.** `OlderDrivers` recognized the driver by a thread, which names no site.

**Fix.** It also reads which descriptors the driver's lock monitor watches. A driver before 0.3.0 has no monitor, so for it the thread still decides (upg74).
Counting its descriptors would be a guess, and a wrong one would convert the files beneath it.

**Tests.** `other_sites_driver_blocks_upgrade.py`, and for upg74 `early_driver_on_other_site_blocks_upgrade.py`.
