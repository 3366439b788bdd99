#!/usr/bin/env python3
"""P9: a write that loses to one whose author had never received it must be listed for its author.

Headquarters confirms ana's write, cleo pulls it, and headquarters is restored from the previous backup. Ana and cleo stay
offline for two weeks. Ben syncs daily and then writes the same column, which still shows the old value on his laptop.
Cleo returns first and relays the lost range, so ana has nothing to push again. In the control ana returns first.
All settings are the defaults.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import run_scenario
from support.relayed_writes import lose_relayed_write

run_scenario(lose_relayed_write)
