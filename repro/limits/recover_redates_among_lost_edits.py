#!/usr/bin/env python3
"""P2: like recover_redates_lost_edit.py, but the depot has also lost an edit of another row from day 2."""

from recover_redates_lost_edit import recover_collected_edit
from fleet import run_scenario

run_scenario(lambda fleet, is_control: recover_collected_edit(fleet, is_control, has_later_edit=True))
