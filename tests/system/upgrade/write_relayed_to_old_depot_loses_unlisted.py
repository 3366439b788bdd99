#!/usr/bin/env python3
"""P9: a write that loses to one whose author had never received it must be listed for its author.

The history is that of conflicts/relayed_write_loses_unlisted.py. Trigger: headquarters runs 0.4.0, and only the laptops
are upgraded. In the control the write's author returns before the laptop that would relay it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, get_previous_launcher, run_scenario
from support.relayed_writes import lose_relayed_write


def relay_to_old_depot(fleet: Fleet, is_control: bool) -> None:
    previous_launcher = get_previous_launcher("0.4.0")
    run_command, start_server = fleet.run_command, fleet.start_server

    def run_site_command(command: str, site: str, *arguments: object, **options: object) -> object:
        fleet.launcher = previous_launcher if site == "hq" else LAUNCHER
        return run_command(command, site, *arguments, **options)

    def start_old_server(site: str, *arguments: str, **options: object) -> None:
        fleet.launcher = previous_launcher
        start_server(site, *arguments, **options)

    fleet.run_command, fleet.start_server = run_site_command, start_old_server
    lose_relayed_write(fleet, is_control)


run_scenario(relay_to_old_depot)
