"""Reads a depot's admin page, as JSON or in headless Chromium."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import urllib.request
from collections.abc import Iterator

from fleet import Fleet, MissingPrerequisite, SetupError, get_free_address, wait_until
from support.clocks import stop_server

PART_SCHEMA_SQL = "CREATE TABLE part(id INTEGER PRIMARY KEY, serial TEXT UNIQUE);"


def create_unique_violation(fleet: Fleet) -> None:
    """Give two parts one serial, at headquarters and at the device a."""
    fleet.execute_sql("hq", "INSERT INTO part VALUES (1, 'same')")
    fleet.execute_sql("a", "INSERT INTO part VALUES (2, 'same')")
    fleet.sync_device("a")
    wait_until(lambda: fleet.query_rows("hq", "SELECT count(*) FROM part") == [(2,)], "hq has both parts")


class AdminServer:
    """Starts or restarts the server of `site` with `--admin`."""

    def __init__(self, fleet: Fleet, site: str = "hq") -> None:
        if site in fleet.servers:
            stop_server(fleet, site)
        self.address = get_free_address()
        self.token_file = fleet.root / site / "admin-token"
        fleet.start_server(site, "--admin", self.address)
        wait_until(self.is_listening, f"the admin server of site={site} answers")

    def is_listening(self) -> bool:
        with contextlib.suppress(OSError):
            return bool(self.fetch_report())
        return False

    def read_token(self) -> str:
        return self.token_file.read_text().strip()

    def fetch_report(self, query: str = "") -> dict[str, object]:
        headers = {"Authorization": f"Bearer {self.read_token()}"}
        request = urllib.request.Request(f"http://{self.address}/fleet.json?{query}", headers=headers)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
            return json.load(response)


class Browser:
    """One tab, controlled through the DevTools protocol on the standard streams of `process`."""

    def __init__(self, process: subprocess.Popen[bytes]) -> None:
        self.process = process
        self.session: dict[str, str] = {}
        target = self.call_method("Target.createTarget", url="about:blank")
        self.session = self.call_method("Target.attachToTarget", flatten=True, **target)

    def call_method(self, method: str, **parameters: object) -> dict[str, object]:
        self.process.stdin.write(json.dumps({"id": 1, "method": method, "params": parameters} | self.session).encode())
        self.process.stdin.write(b"\0")
        self.process.stdin.flush()
        while "id" not in (message := self.read_message()):
            pass
        if "error" in message or "exceptionDetails" in message["result"]:
            raise SetupError(f"method={method} failed: {message}")
        return message["result"]

    def read_message(self) -> dict[str, object]:
        message = bytearray()
        while (byte := self.process.stdout.read(1)) != b"\0":
            if not byte:
                raise SetupError("chromium has exited")
            message += byte
        return json.loads(message)

    def evaluate_script(self, script: str) -> object:
        return self.call_method("Runtime.evaluate", expression=script, returnByValue=True)["result"].get("value")

    def open_address(self, server: AdminServer, fragment: str) -> None:
        self.call_method("Page.navigate", url=f"http://admin:{server.read_token()}@{server.address}/#{fragment}")

    def load_page(self, server: AdminServer) -> None:
        self.open_address(server, "")
        wait_until(lambda: self.evaluate_script("!!document.querySelector('#devices td')"), "the page lists a device")

    def list_devices(self, device_filter: str = "all") -> dict[str, dict[str, str]]:
        """Select `device_filter`, and return the cells of the device table by device name and heading."""
        rows = self.evaluate_script(
            f"document.getElementById('device-filter').value = {json.dumps(device_filter)};"
            "document.getElementById('device-filter').dispatchEvent(new Event('change'));"
            "[...document.getElementById('devices').rows].map(row => [...row.cells].map(cell => cell.textContent))"
        )
        return {row[0]: dict(zip(rows[0], row)) for row in rows[1:]}


@contextlib.contextmanager
def start_browser(fleet: Fleet) -> Iterator[Browser]:
    """Start a Chromium that can reach only 127.0.0.1."""
    if not shutil.which("chromium"):
        raise MissingPrerequisite("chromium is not installed")
    options = [
        "--headless",
        "--no-sandbox",
        "--no-proxy-server",
        "--disable-background-networking",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        "--remote-debugging-pipe",  # Reads descriptor 3 and writes descriptor 4.
        f"--user-data-dir={fleet.root / 'chromium'}",
    ]
    process = subprocess.Popen(
        ["sh", "-c", 'exec chromium "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1', "sh", *options],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        start_new_session=True,
        env=os.environ | {"TMPDIR": str(fleet.root)},
    )
    try:
        yield Browser(process)
    finally:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()
