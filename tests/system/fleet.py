"""Black-box driver for the reproductions: uses only the documented command line and data.db."""

import contextlib
import glob
import json
import os
import shutil
import signal
import socket
import sqlite3
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import barrier
import warm_jvm

LAUNCHER = Path(os.getenv("SYNCLINE", "syncline")).absolute()
HEADQUARTERS = "hq"
ISOLATED_EXIT_CODE = 5
BARRIER_TIMEOUT_S = 180
COMMAND_TIMEOUT_S = 900
LINK_TIMEOUT_S = 60
LOG_TAIL_LINE_COUNT = 6
QUICK_JVM_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:CompileThresholdScaling=5 -XX:ActiveProcessorCount=4"
PORT_RESERVATIONS: list[socket.socket] = []
UNMET_PROMISES: list[str] = []


class PromiseViolation(Exception):
    """The product broke a promise."""


class SetupError(Exception):
    """A step that the scenario needs failed, so the run proves nothing."""


class MissingPrerequisite(Exception):
    """The machine or the checkout cannot run the scenario."""


def check_equal(actual: object, expected: object, description: str) -> None:
    if repr(actual) != repr(expected):
        raise PromiseViolation(f"{description}: expected {expected!r}, got {actual!r}")


def check_true(condition: bool, description: str) -> None:
    if not condition:
        raise PromiseViolation(description)


def check_open_promise(condition: bool, description: str) -> None:
    """Check a promise that an open bug breaks. The scenario continues, and its other checks must still hold."""
    if not condition:
        UNMET_PROMISES.append(description)


def get_free_address() -> str:
    """Reserve a port until this process exits.

    Linux assigns a bound port to no other socket, but lets a server with SO_REUSEADDR listen on it.
    """
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    PORT_RESERVATIONS.append(reservation)
    return f"127.0.0.1:{reservation.getsockname()[1]}"


def get_class_path(launcher: Path = LAUNCHER) -> str:
    """The libraries of `launcher`, which is a checkout's ./syncline or an installation's bin/syncline."""
    directory = launcher.resolve().parent
    return str(directory.parent / "lib/*" if directory.name == "bin" else directory / "build/runtime/lib/*")


def copy_installation(directory: Path) -> Path:
    """Return the launcher of a copy in `directory`, for an account that may not read the checkout."""
    for name in "bin", "conf", "lib":
        shutil.copytree(Path(get_class_path()).parents[1] / name, directory / "installation" / name)
    return directory / "installation/bin/syncline"


def get_skewed_environment(offset: str) -> dict[str, str]:
    """Environment that shifts only the wall clock by `offset`, such as '+2h'."""
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        raise SetupError("libfaketime is missing: install Debian's faketime")
    return os.environ | {
        "LD_PRELOAD": libraries[0],
        "FAKETIME": offset,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }


def is_in_transaction(connection: sqlite3.Connection) -> bool:
    try:
        return connection.in_transaction
    except sqlite3.ProgrammingError:  # It is closed.
        return False


class Fleet:
    """Headquarters plus any depots and devices, each a real process or directory under `root`."""

    def __init__(self, root: Path) -> None:
        self.root = root
        self.launcher = LAUNCHER
        self.environment: dict[str, str] | None = None  # Default for every command and server.
        self.addresses = {HEADQUARTERS: get_free_address()}
        self.servers: dict[str, subprocess.Popen[bytes]] = {}
        self.devices: list[str] = []
        self.schema_version = 0
        self.progress_ports: dict[str, int] = {}
        self.uses_barrier = False  # Whether each step calls wait_until_idle, and new servers delay their work.
        self.waits_for_links = True
        self.depot_connections: set[sqlite3.Connection] = set()
        (root / "migrations").mkdir()

    def wait_until_idle(self, timeout_s: float = BARRIER_TIMEOUT_S) -> None:
        """Wait until the running depots have sealed, exchanged, merged and corrected every edit that they can."""
        work = barrier.wait_until_idle(self.servers, self.progress_ports, self.waits_for_links, timeout_s)
        if work:
            raise SetupError(f"the depots are not idle after {timeout_s} s; see tests/system/README.md: {work}")

    def run_default_barrier(self) -> None:
        """The script's own transaction on a depot blocks its merges on purpose."""
        if self.uses_barrier and not any(is_in_transaction(connection) for connection in list(self.depot_connections)):
            self.wait_until_idle()

    @contextlib.contextmanager
    def suspend_barrier(self) -> Iterator[None]:
        """For steps that need, or cause, a state in which a depot has work pending."""
        used_barrier, self.uses_barrier = self.uses_barrier, False
        try:
            yield
        finally:
            self.uses_barrier = used_barrier

    def run_command(
        self,
        command: str,
        site: str,
        *arguments: object,
        expected_code: int | None = 0,
        environment: dict[str, str] | None = None,
        is_setup: bool = False,
    ) -> subprocess.CompletedProcess[str]:
        """Run `command`. A `sync` that must succeed is repeated while its depot reaches no other.

        Depots connect in the background, and a round before then is complete but exits with ISOLATED_EXIT_CODE.
        A fleet's only depot is never isolated, so there the first such round fails.
        With `is_setup`, the command can run in the warm JVM.
        """
        environment = environment or self.environment
        words = [command, str(self.root / site), *map(str, arguments)]
        can_use_warm_jvm = is_setup and environment is None and self.launcher == LAUNCHER
        self.run_default_barrier()
        deadline = time.monotonic() + LINK_TIMEOUT_S
        while True:
            result = warm_jvm.CLIENT.try_run_command(words, COMMAND_TIMEOUT_S) if can_use_warm_jvm else None
            result = result or subprocess.run(
                [self.launcher, *words],
                text=True,
                stdin=subprocess.DEVNULL,
                capture_output=True,
                env=environment,
                timeout=COMMAND_TIMEOUT_S,
            )
            is_isolated = (command, expected_code, result.returncode) == ("sync", 0, ISOLATED_EXIT_CODE)
            if not is_isolated or len(self.addresses) == 1 or time.monotonic() > deadline:
                break
            print(f"repeating the sync of {site=} with an isolated depot: {result.stdout.strip()}", file=sys.stderr)
        if expected_code is not None and result.returncode != expected_code:
            raise SetupError(f"{command} {site}: exit {result.returncode}: {' '.join(result.stderr.split())[-400:]}")
        self.run_default_barrier()
        return result

    def start_headquarters(self, schema_sql: str = "", base_database: Path | None = None) -> None:
        if base_database is None:
            base_database = self.root / "base.db"
            with contextlib.closing(sqlite3.connect(base_database)) as connection:
                connection.executescript(schema_sql)
        self.run_command("init", HEADQUARTERS, "--from", base_database, is_setup=True)
        self.schema_version = 1
        self.start_server(HEADQUARTERS)

    def start_server(self, site: str, *arguments: str, environment: dict[str, str] | None = None) -> None:
        self.progress_ports[site] = int(get_free_address().split(":")[1])
        variables = {"SYNCLINE_PROGRESS_PORT": str(self.progress_ports[site])}
        if self.uses_barrier:
            variables["SYNCLINE_DELAY_SEED"] = f"{os.getenv('DELAY_SEED', '1')} {Path(sys.argv[0]).name} {site}"
        self.waits_for_links &= "--advertise" not in arguments  # A proxy can hold the traffic of that address.
        with open(self.root / f"{site}.log", "ab") as log_file:
            self.servers[site] = subprocess.Popen(
                [self.launcher, "serve", self.root / site, "--listen", self.addresses[site], *arguments],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
                env=(environment or self.environment or os.environ) | variables,
            )
        host, port = self.addresses[site].split(":")

        def is_listening() -> bool:
            with socket.socket() as probe:
                return probe.connect_ex((host, int(port))) == 0

        wait_until(is_listening, f"{site} listens")
        self.run_default_barrier()

    def is_served(self, site: str) -> bool:
        """`servers` also has the processes of other commands."""
        return site in self.servers and site in self.progress_ports

    def kill_server(self, site: str) -> None:
        if self.is_served(site):
            self.run_default_barrier()
        process = self.servers.pop(site)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def join_site(self, site: str, role: str) -> None:
        credentials = self.root / f"{site}.credentials"
        self.run_command(
            "enroll",
            HEADQUARTERS,
            "--name",
            site,
            "--role",
            role,
            "--depot",
            self.addresses[HEADQUARTERS],
            "--output",
            credentials,
            is_setup=True,
        )
        self.run_command("join", site, "--credentials", credentials, is_setup=True)

    def add_devices(self, *sites: str) -> None:
        for site in sites:
            self.join_site(site, "device")
            self.devices.append(site)

    def add_depot(self, site: str) -> None:
        """Start a new depot, and wait for its first report to headquarters.

        Before its first link no other site knows its address, nor does a backup of headquarters.
        """
        self.join_site(site, "depot")
        self.addresses[site] = get_free_address()
        self.start_server(site)
        wait_until(lambda: self.has_report(site), f"headquarters has a report of {site}", LINK_TIMEOUT_S)

    def has_report(self, site: str) -> bool:
        """Return whether headquarters has a status report of `site`. Release 0.1.0 does not tell, and gives True."""
        members = json.loads(self.run_command("fleet", HEADQUARTERS, "--json", is_setup=True).stdout)["sites"]
        return any(member.get("release", "0.1.0") for member in members if member["name"] == site)

    def publish_migration(self, sql: str) -> None:
        self.schema_version += 1
        (self.root / f"migrations/V{self.schema_version}__change.sql").write_text(sql)
        self.run_command("migrate", HEADQUARTERS, self.root / "migrations", "--yes")

    def check_migration_refused(self, sql: str, expected_text: str) -> None:
        path = self.root / f"migrations/V{self.schema_version + 1}__change.sql"
        path.write_text(sql)
        result = self.run_command("migrate", HEADQUARTERS, path.parent, "--yes", expected_code=None)
        path.unlink()
        outcome = (result.returncode, expected_text in result.stderr, self.get_status(HEADQUARTERS)["schema_version"])
        check_equal(outcome, (1, True, self.schema_version), f"exit code, reason and version ({result.stderr})")

    def publish_with_key_policy(self, sql: str, *policies: str) -> None:
        """Check that `migrate` refuses the keys that `sql` assigns, and publish it with the pragmas that it offers."""
        self.check_migration_refused(sql, f"'{policies[0]}'")
        self.publish_migration("".join(f"PRAGMA syncline_keys = '{policy}';" for policy in policies) + sql)

    def sync_device(self, site: str, depot: str = HEADQUARTERS) -> None:
        self.run_command("sync", site, "--depot", self.addresses[depot])

    def sync_all(self, depot: str = HEADQUARTERS) -> None:
        for _ in range(2):
            with ThreadPoolExecutor(8) as executor:
                list(executor.map(lambda site: self.sync_device(site, depot), self.devices))

    def get_status(self, site: str) -> dict[str, object]:
        return json.loads(self.run_command("status", site, "--json", is_setup=True).stdout)

    def open_database(self, site: str) -> contextlib.closing[sqlite3.Connection]:
        if self.is_served(site):
            self.run_default_barrier()
        connection = sqlite3.connect(self.root / site / "data.db", timeout=60, isolation_level=None)
        if self.is_served(site):
            self.depot_connections.add(connection)
        return contextlib.closing(connection)

    def execute_sql(self, site: str, sql: str) -> None:
        with self.open_database(site) as connection:
            connection.executescript(sql)
        if self.is_served(site):
            self.run_default_barrier()
        time.sleep(0.02)  # The next edit, at any site, gets a later wall time.

    def query_rows(self, site: str, sql: str) -> list[tuple[object, ...]]:
        with self.open_database(site) as connection:
            return connection.execute(sql).fetchall()

    def check_all_devices(self, sql: str, expected_rows: list[tuple[object, ...]]) -> None:
        for site in self.devices:
            check_equal(self.query_rows(site, sql), expected_rows, f"{site}: {sql}")

    def copy_site(self, source: str, target: str) -> None:
        shutil.rmtree(self.root / target, ignore_errors=True)
        shutil.copytree(
            self.root / source,
            self.root / target,
            ignore=lambda directory, names: [n for n in names if Path(directory, n).is_socket()],
        )


def wait_until(condition: Callable[[], bool], description: str, timeout_s: float = 60) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise SetupError(f"timeout after {timeout_s} s: {description}")
        time.sleep(0.1)


def get_previous_launcher(release: str = "0.1.0") -> Path:
    """The launcher of an earlier `release`, from tests/system/build-releases or the directory SYNCLINE_RELEASES."""
    directory = Path(os.getenv("SYNCLINE_RELEASES", Path(__file__).resolve().parents[2] / "build/releases"))
    launcher = directory.absolute() / release / "syncline"
    if not launcher.exists():
        raise MissingPrerequisite(
            f"{launcher} does not exist; run tests/system/build-releases in a clone with full history"
        )
    return launcher


def print_log_tails(root: Path) -> None:
    """A failure that does not repeat leaves only the script's output."""
    for path in sorted(root.glob("*.log")):
        for line in path.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:]:
            print(f"{path.name}: {line[:300]}", file=sys.stderr)


def is_timed_script() -> bool:
    lines = (Path(__file__).parent / "timed-scripts.txt").read_text().splitlines()
    name = "/".join(Path(sys.argv[0]).resolve().parts[-2:])
    return name.startswith(tuple(line for line in lines if line[:1].isalpha()))


def run_scenario(scenario: Callable[[Fleet, bool], None]) -> None:
    """Call scenario(fleet, is_control). Exit 0 if the promise holds, 1 if it is broken and 2 if the setup failed."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    root = Path(tempfile.mkdtemp(prefix="repro-"))
    fleet = Fleet(root)
    if not is_timed_script():
        os.environ["JAVA_OPTS"] = f"{QUICK_JVM_OPTIONS} {os.getenv('JAVA_OPTS', '')}"
        warm_jvm.CLIENT.enable_commands()
        fleet.uses_barrier = True
    try:
        scenario(fleet, "--control" in sys.argv)
        if UNMET_PROMISES and "--control" not in sys.argv:
            print("OPEN:", " ".join("; ".join(UNMET_PROMISES).split()))  # The runner reads only the last line.
            sys.exit(1)
        print("HOLDS")
    except PromiseViolation as violation:
        print_log_tails(root)
        print("BROKEN:", " ".join(str(violation).split()))
        sys.exit(1)
    except MissingPrerequisite as error:
        print("SKIPPED:", error)
        sys.exit(2)
    except Exception as error:
        print_log_tails(root)
        traceback.print_exc()
        print("SETUP ERROR:", " ".join(str(error).split()))
        sys.exit(2)
    finally:
        fleet.uses_barrier = False
        for site in list(fleet.servers):
            fleet.kill_server(site)
        if "--keep" in sys.argv:
            print("kept", root, file=sys.stderr)
        else:
            shutil.rmtree(root, ignore_errors=True)
