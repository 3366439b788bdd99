"""Shared steps of the scripts whose depots hold only some partitions."""

import os

from fleet import Fleet, get_free_address, wait_until


def enroll_site(fleet: Fleet, site: str, *arguments: str, depot: str = "hq") -> None:
    """Write SITE.credentials, with regional depots switched on."""
    environment = dict(fleet.environment or os.environ)
    environment["JAVA_OPTS"] = environment.get("JAVA_OPTS", "") + " -Dsyncline.regionalDepots=true"
    options = ["--name", site, "--depot", fleet.addresses[depot], "--output", fleet.root / f"{site}.credentials"]
    fleet.run_command("enroll", "hq", *options, *arguments, environment=environment)


def join_site(fleet: Fleet, site: str, *arguments: object) -> None:
    fleet.run_command("join", site, "--credentials", fleet.root / f"{site}.credentials", *arguments, is_setup=True)


def add_regional_depot(fleet: Fleet, site: str, partitions: str) -> None:
    fleet.waits_for_links = False  # The depots' logs stay different.
    enroll_site(fleet, site, "--role", "depot", "--partitions", partitions)
    join_site(fleet, site)
    fleet.addresses[site] = get_free_address()
    fleet.start_server(site)
    wait_until(lambda: fleet.has_report(site), f"headquarters has a report of {site}")
