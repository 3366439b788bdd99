"""Shared steps of the scripts in which `recover` replaces data.db of the only depot after a corrected migration."""

from fleet import HEADQUARTERS, Fleet
from support.clocks import DAY_S, FaketimeClocks
from support.migrations import VERSION_QUERY
from support.sync_processes import corrupt_table, stop_server, try_sync

CORRECTION_ROUND_COUNT = 5


def recover_from_laptop(fleet: Fleet, site: str) -> int:
    fleet.run_command("snapshot", site, fleet.root / f"{site}.snapshot")
    result = fleet.run_command("recover", HEADQUARTERS, fleet.root / f"{site}.snapshot", expected_code=None)
    print(f"recover from {site=}: exit_code={result.returncode} {result.stderr}")
    return result.returncode


def recover_after_migration(fleet: Fleet, is_collected: bool, loses_log: bool = False) -> FaketimeClocks:
    """Replace data.db of headquarters from ana, 13 days after the migration if `is_collected`, and otherwise 2."""
    fleet.sync_device("ana")
    clocks = FaketimeClocks(fleet)
    for day_count in 12 if is_collected else 1, 1:
        clocks.advance_time(day_count * DAY_S)
        clocks.execute_sql("ana", f"UPDATE job SET state = 'day {day_count}' WHERE id = 1")
        fleet.sync_device("ana")
        fleet.sync_device("ana")
    stop_server(fleet, HEADQUARTERS)
    corrupt_table(fleet, HEADQUARTERS, "job")
    for log_file in (fleet.root / HEADQUARTERS).glob("log.db*") if loses_log else ():
        log_file.unlink()
    recover_from_laptop(fleet, "ana")
    fleet.start_server(HEADQUARTERS)
    return clocks


def follow_runbook(fleet: Fleet) -> list[tuple[int, int]]:
    """Follow "Headquarters has lost old timestamps" for each laptop. Return each one's exit code and schema version."""
    for site in "ben", "ana":
        try_sync(fleet, site)
        recover_from_laptop(fleet, site)
    outcomes = []
    for site in "ben", "ana":
        for _ in range(CORRECTION_ROUND_COUNT):  # A round of ben waits up to 20 s for the correction.
            outcome = (try_sync(fleet, site).returncode, fleet.query_rows(site, VERSION_QUERY)[0][0])
            if outcome == (0, 2):
                break
        outcomes.append(outcome)
    return outcomes
