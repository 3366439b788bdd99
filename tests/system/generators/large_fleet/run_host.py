"""Runs one phase of a large fleet's fault test on one host. README.md gives the order of the phases."""

import argparse
import functools
import hashlib
import http.server
import json
import random
import sqlite3
import subprocess
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from depot_process import MIGRATION_SQL, SCHEMA_SQL, SHARED_ROW_COUNT, DepotProcess

MAX_DOWNTIME_S = 20


class Host:
    """Host 0 has only headquarters, which is depot 0. The other depots are distributed round-robin."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.fleet = [self.create_depot(index) for index in range(options.depots)]
        self.depots = [
            depot for index, depot in enumerate(self.fleet) if self.get_host_index(index) == options.host_index
        ]
        self.headquarters = self.fleet[0]
        self.credentials_directory = options.data_directory / "credentials"
        self.credentials_port = options.first_port + options.depots

    def get_host_index(self, depot_index: int) -> int:
        return 1 + (depot_index - 1) % (len(self.options.hosts) - 1) if depot_index else 0

    def create_depot(self, index: int) -> DepotProcess:
        return DepotProcess(
            name=f"depot-{index}",
            host=self.options.hosts[self.get_host_index(index)],
            listen_host=self.options.listen_host,
            port=self.options.first_port + index,
            launcher=self.options.launcher,
            directory=self.options.data_directory / f"depot-{index}",
            output_directory=self.options.output_directory,
        )

    def run_on_depots(self, action: Callable[[DepotProcess], None], thread_count: int | None = None) -> None:
        with ThreadPoolExecutor(thread_count or len(self.depots)) as executor:
            futures = [executor.submit(action, depot) for depot in self.depots]
        for future in futures:
            future.result()

    def create_fleet(self) -> None:
        base_path = self.options.data_directory / "base.db"
        with closing(sqlite3.connect(base_path)) as connection:
            connection.executescript(SCHEMA_SQL)
        self.headquarters.run_command("init", "--from", base_path)
        csv_path = self.options.data_directory / "depots.csv"
        address = f"{self.headquarters.host}:{self.headquarters.port}"
        csv_path.write_text(
            "name,role,depot\n" + "".join(f"{depot.name},depot,{address}\n" for depot in self.fleet[1:])
        )
        self.headquarters.run_command("enroll", "--csv", csv_path, "--output", self.credentials_directory)
        self.headquarters.start_server()

    def serve_credentials(self) -> None:
        """Answer one download for each enrolled depot, and return."""
        handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=self.credentials_directory)
        with http.server.HTTPServer((self.options.listen_host, self.credentials_port), handler) as server:
            server.socket.listen(len(self.fleet))
            for _ in self.fleet[1:]:
                server.handle_request()

    def join_depot(self, depot: DepotProcess) -> None:
        path = self.options.data_directory / f"{depot.name}.credentials"
        if not path.exists():
            urllib.request.urlretrieve(f"http://{self.headquarters.host}:{self.credentials_port}/{path.name}", path)
        if not depot.find_process_id():
            depot.run_command("join", "--credentials", path)
            depot.start_server()

    def run_load(self, depot: DepotProcess) -> None:
        """Start the server if a power loss has ended it, then write and kill at random until --seconds have passed."""
        generator = random.Random(f"{self.options.seed} {depot.name}")
        deadline = time.monotonic() + self.options.seconds
        if not depot.find_process_id():
            depot.record_event("recovery")
            depot.start_server()
        restart_time = None
        while time.monotonic() < deadline or restart_time:
            time.sleep(generator.uniform(0.5, 1.5))
            if generator.random() < 1 / self.options.write_interval:
                depot.write_transaction(generator.randrange(SHARED_ROW_COUNT), is_last=False)
            if restart_time is None:
                restart_exited_server(depot)
                if generator.random() < 1 / self.options.kill_interval:
                    depot.kill_server()
                    depot.record_event("kill")
                    restart_time = time.monotonic() + generator.uniform(2, MAX_DOWNTIME_S)
            elif time.monotonic() > restart_time:
                depot.start_server()
                restart_time = None

    def wait_for_convergence(self, depot: DepotProcess) -> None:
        restart_exited_server(depot)
        depot.write_transaction(shared_row_id=0, is_last=True)
        deadline = time.monotonic() + self.options.seconds
        while (author_count := depot.count_finished_authors()) < len(self.fleet):
            if time.monotonic() > deadline:
                depot.record_event("failure", message=f"timeout with the last rows of {author_count} depots")
                raise TimeoutError(f"{depot.name} has the last rows of {author_count} of {len(self.fleet)} depots")
            time.sleep(2)
        depot.record_event("convergence")

    def record_contents(self, depot: DepotProcess) -> None:
        contents = json.dumps(depot.read_tables())
        contents_hash = hashlib.sha256(contents.encode()).hexdigest()
        (self.options.output_directory / f"{contents_hash}.contents").write_text(contents)
        depot.record_event(
            "result",
            contents_hash=contents_hash,
            digest=json.loads(depot.run_command("digest", "--json"))["digest"],
            status=json.loads(depot.run_command("status", "--json")),
            usage=depot.read_resource_usage(),
        )

    def publish_migration(self) -> None:
        directory = self.options.data_directory / "migrations"
        directory.mkdir(exist_ok=True)
        (directory / "V2__rename_payload.sql").write_text(MIGRATION_SQL)
        start_time = time.monotonic()
        self.headquarters.run_command("migrate", directory, "--yes")
        self.headquarters.record_event("migration", duration_s=time.monotonic() - start_time)


def restart_exited_server(depot: DepotProcess) -> None:
    if not depot.find_process_id():
        depot.record_event("failure", message="serve exited without a kill")
        depot.start_server()


PHASES: dict[str, Callable[[Host], None]] = {
    "create": Host.create_fleet,
    "serve-credentials": Host.serve_credentials,
    "join": lambda host: host.run_on_depots(host.join_depot, host.options.jobs),
    "load": lambda host: host.run_on_depots(host.run_load),
    "migrate": Host.publish_migration,
    "converge": lambda host: host.run_on_depots(host.wait_for_convergence),
    "record": lambda host: host.run_on_depots(host.record_contents, host.options.jobs),
    "kill": lambda host: host.run_on_depots(DepotProcess.kill_server),
}


def resolve_path(text: str) -> Path:
    return Path(text).resolve()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("phase", choices=PHASES)
    parser.add_argument("--hosts", type=lambda text: text.split(","), required=True, help="two or more, with commas")
    parser.add_argument("--host-index", type=int, required=True, help="this host's index in --hosts")
    parser.add_argument("--depots", type=int, required=True, help="the fleet's size, including headquarters")
    parser.add_argument("--launcher", type=resolve_path, required=True, help="an installation's bin/syncline")
    parser.add_argument("--data-directory", type=resolve_path, required=True, help="holds this host's sites")
    parser.add_argument("--output-directory", type=resolve_path, required=True, help="must survive a power loss")
    parser.add_argument("--listen-host", default="127.0.0.1", help="the address that servers bind")
    parser.add_argument("--first-port", type=int, default=7400, help="the first of --depots + 1 ports")
    parser.add_argument("--jobs", type=int, default=4, help="concurrent commands in join and record")
    parser.add_argument("--seconds", type=float, default=240, help="the duration of load, or the timeout of converge")
    parser.add_argument("--write-interval", type=float, default=30, help="mean seconds between a depot's writes")
    parser.add_argument("--kill-interval", type=float, default=1000, help="mean seconds between a depot's kills")
    parser.add_argument("--seed", type=int, default=1, help="of the writes and kills")
    return parser.parse_args()


def run_phase() -> None:
    options = parse_options()
    options.data_directory.mkdir(parents=True, exist_ok=True)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    subprocess.run([options.launcher, "--version"], check=True, capture_output=True)  # Creates the startup cache.
    start_time = time.monotonic()
    PHASES[options.phase](Host(options))
    print(f"{options.phase}: {time.monotonic() - start_time:.1f} s")


if __name__ == "__main__":
    run_phase()
