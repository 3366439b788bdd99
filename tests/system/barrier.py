"""Waits for the background work of running depots. See README.md."""

import json
import socket
import subprocess
import time
from pathlib import Path

POLL_INTERVAL_S = 0.04
REPLY_TIMEOUT_S = 5


def is_running(process: subprocess.Popen[bytes]) -> bool:
    """Return False also for a process that SIGSTOP has paused."""
    try:
        return Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[0] not in "TZ"
    except (FileNotFoundError, ProcessLookupError):
        return False


def read_progress(port: int) -> dict[str, object] | None:
    """Return the fields of DepotProgress.java, or only `failure`. A release before 0.6.0 gives None."""
    try:
        with socket.create_connection(("127.0.0.1", port), REPLY_TIMEOUT_S) as connection:
            with connection.makefile("rb") as reply:
                return json.load(reply)
    except ConnectionRefusedError:
        return None
    except (OSError, ValueError) as error:
        return {"failure": repr(error)}


def list_pending_work(progress_by_site: dict[str, dict[str, object]], includes_links: bool) -> list[str]:
    """A depot that reports a problem has none: it can need an operator before it continues."""
    work = [f"{site}: {progress['failure']}" for site, progress in progress_by_site.items() if "failure" in progress]
    healthy = {site: progress for site, progress in progress_by_site.items() if progress.get("problem", "") is None}
    for site, progress in healthy.items():
        work += [f"{site}: {kind}" for kind in progress["pending_work"] if includes_links or kind != "LINK"]
        work += [
            f"{site} has {field}={progress[field]}, and its neighbor {neighbor} has {other[field]}"
            for neighbor, other in healthy.items()
            if includes_links and other["site_id"] in progress["linked_depot_ids"]
            for field in ("heads", "control_digest")
            if progress[field] != other[field]
        ]
    return work


def wait_until_idle(
    servers: dict[str, subprocess.Popen[bytes]], ports: dict[str, int], includes_links: bool, timeout_s: float
) -> list[str]:
    """Return the work that is still pending after `timeout_s`.

    Several depots are read one after another, so they are idle only once two consecutive readings are equal.
    """
    deadline = time.monotonic() + timeout_s
    previous_reading = None
    while True:
        sites = [site for site, process in list(servers.items()) if site in ports and is_running(process)]
        reading = {site: progress for site in sites if (progress := read_progress(ports[site]))}
        work = list_pending_work(reading, includes_links)
        if not work and (len(reading) <= 1 or reading == previous_reading):
            return []
        if time.monotonic() > deadline:
            return work or ["the depots keep receiving edits"]
        previous_reading = reading
        if work:
            time.sleep(POLL_INTERVAL_S)
