#!/usr/bin/env python3
"""Z6: the page and the plan of `migrate` name a watching laptop whose push has not ended, and only until it ends.

Trigger: the depot is killed during the push, and later the laptop is. In the control each push ends.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario, wait_until
from support.admin_page import AdminServer
from support.depot_links import poll_until
from support.sync_processes import JOB_SQL, Proxy, format_series, start_watch

INSERT_SQL = f"{format_series(3000)} INSERT INTO job(state) SELECT hex(randomblob(500)) FROM series"


def check_listing(fleet: Fleet, server: AdminServer, is_expected: bool) -> None:
    def is_listed() -> bool:
        return server.fetch_report()["device_pages"]["unsent"]["count"] == 1

    check_true(poll_until(lambda: is_listed() == is_expected, 60), f"the filter does not have {is_expected=}")
    (site,) = [site for site in server.fetch_report()["sites"] if site["name"] == "ana"]
    check_equal(site["pending_edit_count"] != 0, is_expected, f"whether the row admits unsent edits: {site=}")
    plan = fleet.run_command("migrate", "hq", fleet.root / "migrations", "--dry-run").stdout
    check_equal("for a day: 1 site (ana)" in plan, is_expected, f"whether the plan names the laptop: {plan=}")


def interrupt_later_push(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("ana")
    (fleet.root / "migrations/V2__note.sql").write_text("ALTER TABLE job ADD note TEXT;")
    server = AdminServer(fleet)
    for row_count, killed_names in (3002, ["hq", "watch"]), (6002, ["watch"]):
        proxy = Proxy(fleet.addresses["hq"], upload_rate=30_000)
        start_watch(fleet, "ana", "--depot", proxy.address)
        fleet.execute_sql("ana", INSERT_SQL)
        wait_until(lambda: proxy.byte_counts["upload"] > 200_000, "the push has lasted some heartbeats")
        if not is_control:
            for name in killed_names:
                fleet.kill_server(name)
            server = AdminServer(fleet) if "hq" in killed_names else server
            check_listing(fleet, server, is_expected=True)
            start_watch(fleet, "ana")
        proxy.rates["upload"] = 0
        wait_until(lambda: fleet.query_rows("hq", "SELECT count(*) FROM job") == [(row_count,)], "the push ends")
        check_listing(fleet, server, is_expected=False)
        fleet.kill_server("watch")


run_scenario(interrupt_later_push)
