#!/usr/bin/env python3
"""Runs a fleet of real processes under load and faults, then checks the record. See README.md and --help."""

import argparse
import contextlib
import fcntl
import glob
import json
import os
import random
import resource
import select
import shutil
import signal
import socket
import sqlite3
import string
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from check_history import Checker
from correction_load import CORRECTION_SCHEMA_SQL, RUNNING_SUM_SQL, read_corrected_rows
from schema_plan import STEP_KINDS, build_base_sql, build_versions
from typed_load import TYPED_TABLES, encode_value, parse_row_key

DEPOT_FAULTS = {
    "kill",
    "terminate",
    "pause",
    "cut",
    "reset",
    "kill_client",
    "command",
    "restore_depot",
    "rollback_depot",
    "empty_depot",
    "file_depot",
    "clock_depot",
    "power",
    "pin_depot",
    "lose_log",
    "recover",
    "full_disk",
    "kill_migrate",
    "second_watch",
    "partition",
    "access",
    "maintenance",
    "live_restore",
}
DEVICE_FAULTS = {
    "kill",
    "terminate",
    "pause",
    "cut",
    "reset",
    "kill_client",
    "command",
    "offline",
    "pin",
    "restore_device",
    "clone",
    "file_device",
    "clock",
    "second_sync",
    "delegate",
    "second_watch",
    "join",
    "power",
    "recover",
    "full_disk",
    "access",
    "maintenance",
    "live_restore",
}
DEPOT_NAMES = ["hq"] + [f"d{suffix}" for suffix in string.digits[1:] + string.ascii_lowercase]
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("seed", type=int)
parser.add_argument("--seconds", type=float, default=150)
parser.add_argument("--depots", type=int, default=3, help="includes headquarters; at most 36")
parser.add_argument("--devices", type=int, default=6, help="at most 10")
parser.add_argument("--faults", default="kill,terminate,pause,cut,reset,kill_client,offline")
parser.add_argument("--add-faults", default="", help=",".join(sorted(DEPOT_FAULTS | DEVICE_FAULTS)))
parser.add_argument("--fault-interval", type=float, default=2)
parser.add_argument("--offline-seconds", type=float, default=50)
parser.add_argument("--skews", default="7200,7200,400,-7200,31536000")
parser.add_argument("--migrations", type=int, default=8)
parser.add_argument("--files-per-migrate", type=int, default=1)
parser.add_argument("--steps", default=",".join(STEP_KINDS))
parser.add_argument("--client-interval", type=float, default=0.4)
parser.add_argument("--bulk-rate", type=float, default=0.01)
parser.add_argument("--group-rows", type=int, default=4500)
parser.add_argument("--payload-bytes", type=int, default=20)
parser.add_argument("--history-seconds", type=int, help="devices' horizon; depots get twice as much")
parser.add_argument("--retention-days")
parser.add_argument(
    "--days", type=float, default=0, help="time that passes during the run, as suspensions of all machines"
)
parser.add_argument("--day-steps", type=int, default=12, help="number of those suspensions")
parser.add_argument(
    "--spare-depots",
    action="store_true",
    help="never kill a depot except for a disk loss; truncation needs 120 s of uptime",
)
parser.add_argument(
    "--restore-after", type=float, default=0, help="seconds before the first restore, so that backups are old"
)
parser.add_argument("--writer", choices=["page", "sql"])
parser.add_argument("--revoke-depot", choices=["stolen", "destroyed"])
parser.add_argument(
    "--revoke-device", metavar="SITE", help="revoke this device, such as l1; it goes on writing and syncing"
)
parser.add_argument("--jdbc", default="hq,l0", help="sites whose application uses the JDBC driver")
parser.add_argument(
    "--embedded", default="l3", help="sites whose application also runs the sync, through the embedding API"
)
parser.add_argument("--typed-statements", type=int, default=3, help="maximum per transaction; see typed_load.py")
parser.add_argument(
    "--slow-devices", default="", help="devices that receive at --link-mbit, and so catch up from changed rows"
)
parser.add_argument("--typed-transforms", action="store_true", help="each migration also transforms integers and reals")
parser.add_argument("--corrections", action="store_true", help="each migration also reads rows that late edits change")
parser.add_argument("--link-mbit", type=float, default=6)
parser.add_argument(
    "--upgrade", action="store_true", help="start on $SYNCLINE_PREVIOUS, and upgrade each site under load"
)
parser.add_argument(
    "--depot-upgrade-range", default="0.15,0.3", help="fractions of --seconds between which the depots are upgraded"
)
parser.add_argument(
    "--previous-migrations", action="store_true", help="also publish migrations before all depots are upgraded"
)
parser.add_argument("--dead-depot", action="store_true", help="the last depot's server is down for 90%% of --seconds")
parser.add_argument("--keep", action="store_true", help="keep the run directory also if no rule fails")
OPTIONS = parser.parse_args()
FAULTS = [name for name in f"{OPTIONS.faults},{OPTIONS.add_faults}".split(",") if name]
LAUNCHER = Path(os.getenv("SYNCLINE", "syncline")).absolute()
ROOT = Path(tempfile.mkdtemp(prefix=f"load-{OPTIONS.seed}-"))
START_TIME = time.monotonic()
DRAIN_TIMEOUT_S = 120
VERSIONS = build_versions(
    OPTIONS.seed, OPTIONS.migrations, OPTIONS.steps.split(","), OPTIONS.typed_transforms, OPTIONS.corrections
)
MIRROR_SQL = """
    CREATE TABLE local_mirror(id TEXT COLLATE NOCASE PRIMARY KEY, a TEXT, b TEXT);
    INSERT INTO local_mirror SELECT id, a, b FROM tag;
    CREATE TRIGGER local_insert AFTER INSERT ON tag BEGIN
      DELETE FROM local_mirror WHERE id = new.id; INSERT INTO local_mirror VALUES (new.id, new.a, new.b); END;
    CREATE TRIGGER local_update AFTER UPDATE ON tag BEGIN UPDATE local_mirror SET a = new.a, b = new.b WHERE id = old.id; END;
    CREATE TRIGGER local_delete AFTER DELETE ON tag BEGIN DELETE FROM local_mirror WHERE id = old.id; END;"""
MAINTENANCE_STATEMENTS = [
    "VACUUM",
    "VACUUM",
    "PRAGMA wal_checkpoint(TRUNCATE)",
    "PRAGMA wal_checkpoint(RESTART)",
    "REINDEX",
    "CREATE INDEX IF NOT EXISTS local_tag_b ON tag(b)",
    "DROP INDEX IF EXISTS local_tag_b",
    "CREATE TABLE IF NOT EXISTS local_cache AS SELECT randomblob(500000)",
    "DROP TABLE IF EXISTS local_cache",
]
sites, depots, devices, processes, load_threads = [], [], [], [], []
load_stopped, headquarters_lock, disk_loss_lock = threading.Event(), threading.RLock(), threading.Lock()
connection_owners, owner_scan_time, owner_scan_lock = {}, 0, threading.Lock()
event_file, event_lock = open(ROOT / "events.jsonl", "a", buffering=1), threading.Lock()


def get_class_path(launcher):
    return f"{Path(launcher).parent}/build/runtime/lib/*:{ROOT}/classes"


def record_event(kind, **fields):
    now = time.monotonic()
    with event_lock:
        event_file.write(json.dumps(dict(elapsed=round(now - START_TIME, 2), kind=kind, **fields, time=now)) + "\n")


def add_violation(rule, text):
    record_event("violation", rule=rule, text=text)


def start_thread(function, *arguments):
    def run_function():
        try:
            function(*arguments)
        except Exception:
            add_violation("HARNESS_ERROR", traceback.format_exc()[-650:])

    thread = threading.Thread(target=run_function, daemon=True)
    thread.start()
    return thread


def send_signal(process, signal_number):
    if process and process.poll() is None:
        process.was_signaled = getattr(process, "was_signaled", False) or signal_number in (
            signal.SIGKILL,
            signal.SIGTERM,
        )
        process.send_signal(signal_number)


def write_offset(path, offset_s):
    """Overwrite a file of shift_clock.c in place, between the statements of two transactions."""
    path.touch()
    with open(ROOT / "order.lock", "w") as order_file, open(path, "r+b", buffering=0) as offset_file:
        fcntl.flock(order_file, fcntl.LOCK_EX)
        offset_file.write(offset_s.to_bytes(8, sys.byteorder, signed=True))


class Site:
    """One site directory. The first two characters of `name` identify the enrolled site, also in its copies."""

    def __init__(self, name, is_depot=False):
        self.name, self.author, self.is_depot, self.directory = name, name, is_depot, ROOT / name
        self.lock, self.fault_lock, self.random = (
            threading.RLock(),
            threading.Lock(),
            random.Random(f"{OPTIONS.seed}{name}"),
        )
        self.process = self.client = self.backup = self.backup_author = None
        self.commands, self.bridge, self.is_embedded = [], None, name in OPTIONS.embedded.split(",")
        self.launcher = (
            os.environ["SYNCLINE_PREVIOUS"]
            if OPTIONS.upgrade and not (ROOT / "writing").exists() and not load_stopped.is_set()
            else LAUNCHER
        )
        self.partition_index = self.partition_end_time = 0
        self.is_watching = self.is_offline = self.is_revoked = False
        self.blocked_in_until = (
            self.blocked_out_until
        ) = self.reset_count = self.skew_s = self.skew_time = self.copy_count = 0
        java_options = ["-XX:ActiveProcessorCount=4"] + [f"-Dsyncline.merge.writer={OPTIONS.writer}"] * bool(
            OPTIONS.writer
        )
        if "delegate" in FAULTS:
            java_options.append("-Dsyncline.warmUp.minReplicaBytes=0")
        if OPTIONS.history_seconds:
            java_options += [
                f"-Dsyncline.history.deviceMillis={OPTIONS.history_seconds * 1000}",
                f"-Dsyncline.history.depotMillis={OPTIONS.history_seconds * 2000}",
            ]
        self.environment = os.environ | dict(JAVA_OPTS=" ".join(java_options))
        self.has_clock_faults = ("clock_depot" in FAULTS and name == "d2") or (
            "clock" in FAULTS and name in ("l0", "l1", "l2", "l3")
        )
        if self.has_clock_faults or OPTIONS.days:
            write_offset(ROOT / f"{name}.clock", 0)
            self.environment |= dict(
                LD_PRELOAD=f"{ROOT}/shift_clock.so",
                SHIFT_FLEET_FILE=f"{ROOT}/fleet.clock",
                SHIFT_SITE_FILE=f"{ROOT}/{name}.clock",
            )
        if "power" in FAULTS:
            self.environment |= dict(
                LD_PRELOAD=f"{ROOT}/record_fsync.so {self.environment.get('LD_PRELOAD', '')}",
                DURABLE_DIRECTORY=f"{ROOT}/durable",
            )
        if is_depot:
            self.port_reservation = (
                socket.socket()
            )  # Bound but not listening, so the kernel gives the port to nobody else.
            self.port_reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            self.port_reservation.bind(("127.0.0.1", 0))
            listener = socket.create_server(("127.0.0.1", 0))
            self.port, self.address = self.port_reservation.getsockname()[1], f"127.0.0.1:{listener.getsockname()[1]}"
            start_thread(accept_connections, self, listener)

    def set_skew(self, skew_s):
        self.skew_time = float("inf")
        write_offset(ROOT / f"{self.name}.clock", skew_s)
        self.skew_s, self.skew_time = skew_s, time.monotonic()
        record_event("clock", site=self.name, skew_s=skew_s)

    def start_command(self, command, *arguments, stdout=None):
        with open(ROOT / f"{self.name}.log", "a") as log_file:
            print(
                f"--- {time.strftime('%T')} {time.monotonic() - START_TIME:.1f} {command}",
                *arguments,
                file=log_file,
                flush=True,
            )
            process = subprocess.Popen(
                [self.launcher, command, self.directory, *map(str, arguments)],
                text=True,
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stderr=log_file,
                stdout=stdout or log_file,
            )
        process.start_time = time.monotonic()
        processes.append(process)
        self.commands.append(process)
        return process

    def wait_for_command(self, process):
        try:
            output = process.communicate(timeout=200)[0]
        except subprocess.TimeoutExpired:
            add_violation("COMMAND_TIMEOUT", f"{self.name}: {process.args[1:]}")
            send_signal(process, signal.SIGQUIT)
            time.sleep(1)
            send_signal(process, signal.SIGKILL)
            output = process.communicate()[0]
        record_event(
            "command_exit", site=self.name, command=process.args[1], start=process.start_time, code=process.returncode
        )
        return process.returncode, output

    def run_command(self, command, *arguments, is_required=False):
        code, output = self.wait_for_command(self.start_command(command, *arguments, stdout=subprocess.PIPE))
        if is_required and code:
            raise RuntimeError(
                f"{command} {self.name}: exit code {code}: {(ROOT / f'{self.name}.log').read_text()[-300:]}"
            )
        return code, output

    def stop_processes(self, signal_number=signal.SIGKILL):
        self.check_process_exit()
        record_event("stop", site=self.name)
        for process in list(self.commands):
            send_signal(process, signal_number)
            process.wait()

    def check_process_exit(self):
        process = self.process
        if (
            process
            and process.poll() is not None
            and not getattr(process, "was_signaled", False)
            and not self.is_revoked
        ):
            process.was_signaled = True
            add_violation("PROCESS_EXIT", f"{self.name}: exit code {process.returncode}")

    def start_server(self):
        self.process = self.start_command(
            "serve",
            "--listen",
            f"127.0.0.1:{self.port}",
            "--advertise",
            self.address,
            *(["--retention-days", OPTIONS.retention_days] if OPTIONS.retention_days else []),
        )
        record_event("server_start", site=self.name)

    def open_database(self):
        return contextlib.closing(
            sqlite3.connect(f"file:{self.directory}/data.db?mode=ro", uri=True, timeout=90)
        )  # Never checkpoints.

    def query_rows(self, sql):
        with self.lock, self.open_database() as connection:
            return connection.execute(sql).fetchall()

    def execute_script(self, sql):
        """Run `sql` in a process with the site's environment, so that record_fsync.c sees its fsyncs."""
        subprocess.run(
            [
                "sqlite3",
                "-bail",
                "-cmd",
                ".timeout 90000",
                self.directory / "data.db",
                f"BEGIN IMMEDIATE; {sql} COMMIT;",
            ],
            env=self.environment,
            stdin=subprocess.DEVNULL,
            check=True,
        )

    def run_shell_command(self, command):
        """Run `command` in the sqlite3 shell. It may fail only for a lock."""
        result = subprocess.run(
            ["sqlite3", "-cmd", ".timeout 5000", self.directory / "data.db", command],
            env=self.environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
        )
        record_event("shell_command", site=self.name, command=command, code=result.returncode)
        if result.returncode and "locked" not in result.stderr and "busy" not in result.stderr:
            add_violation("CLIENT_ERROR", f"{self.name}: {command}: {result.stderr}")
        return result.returncode

    def read_corrected_rows(self):
        with self.lock, self.open_database() as connection:
            connection.execute("BEGIN")
            version = connection.execute("SELECT schema_version FROM syncline_status").fetchone()[0]
            return sorted(read_corrected_rows(connection.execute, version), key=repr)

    def get_ledger(self):
        return dict(self.query_rows("SELECT author, count(*) FROM ledger GROUP BY 1"))

    def start_client(self):
        if not self.query_rows("SELECT 1 FROM sqlite_schema WHERE name = 'local_journal'"):
            self.execute_script(
                "CREATE TABLE local_journal(author TEXT PRIMARY KEY, sequence INTEGER);"
                + (MIRROR_SQL + RUNNING_SUM_SQL * OPTIONS.corrections) * (self.name[:2] in ("l2", "l3"))
            )
        with open(ROOT / f"{self.name}.log", "a") as log_file:
            descriptors = []
            if self.is_embedded or self.name in OPTIONS.jdbc.split(","):
                java_options = [
                    *self.environment["JAVA_OPTS"].split(),
                    "-Xmx512m",
                    "-XX:TieredStopAtLevel=1",
                    "-XX:-UsePerfData",
                    "-Xlog:disable",
                ]
                self.bridge = subprocess.Popen(
                    ["java", *java_options, "-cp", get_class_path(self.launcher), "JdbcBridge", self.directory],
                    env=self.environment,
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    stderr=log_file,
                )
                processes.append(self.bridge)
                descriptors = [self.bridge.stdin.fileno(), self.bridge.stdout.fileno()]
            self.client = subprocess.Popen(
                [
                    sys.executable,
                    Path(__file__).with_name("load_client.py"),
                    ROOT,
                    self.name,
                    self.author,
                    *map(str, descriptors),
                ],
                env=self.environment,
                stdin=subprocess.PIPE,
                stderr=log_file,
                pass_fds=descriptors,
            )
        processes.append(self.client)

    def stop_client(self):
        self.client.stdin.close()
        if self.client.wait() > 0:
            add_violation("HARNESS_ERROR", f"{self.name}: client exit code {self.client.returncode}")
        if self.bridge:
            self.bridge.stdin.close()
            try:
                self.bridge.wait(60)
            except subprocess.TimeoutExpired:
                add_violation("COMMAND_TIMEOUT", f"{self.name}: the JDBC application did not exit within 60 s")
                send_signal(self.bridge, signal.SIGKILL)
                self.bridge.wait()
            self.bridge.stdout.close()

    def kill_client(self):
        send_signal(self.client, signal.SIGKILL)
        send_signal(self.bridge, signal.SIGKILL)
        self.stop_client()

    def begin_incarnation(self):
        """Record that the directory lost state. Later transactions get a new author name in the ledger."""
        self.copy_count += 1
        parent, self.author = self.author, f"{self.name}r{self.copy_count}"
        record_event("reset", site=self.name)
        record_event("incarnation", site=self.name, author=self.author, parent=parent)

    def run_round(self, depot=None):
        with self.lock:
            if self.is_offline:
                return None
            start_time = time.monotonic()
            process = self.start_command(
                "sync", "--json", *(["--depot", depot.address] if depot else []), stdout=subprocess.PIPE
            )
        code, output = self.wait_for_command(process)
        result = json.loads(output) if output.endswith("}\n") else {}
        record_event(
            "round",
            site=self.name,
            code=code,
            depot=result.get("depot", "").replace("headquarters", "hq"),
            result=result,
            start=start_time,
            skew_s=self.skew_s if self.skew_time < start_time else None,
        )
        return code


def read_connection_owners():
    """Return, by local port, the site of this run whose process has that connection."""
    sites_by_socket, owners = {}, {}
    for site in list(sites):
        for process in [process for process in [*site.commands, site.bridge] if process and process.returncode is None]:
            for descriptor in glob.glob(f"/proc/{process.pid}/fd/*"):
                with contextlib.suppress(OSError):
                    sites_by_socket[os.readlink(descriptor)] = site
    for name in ("tcp", "tcp6"):
        for fields in map(str.split, Path("/proc/net", name).read_text().splitlines()[1:]):
            if site := sites_by_socket.get(f"socket:[{fields[9]}]"):
                owners[int(fields[1].split(":")[1], 16)] = site
    return owners


def find_connection_owner(port):
    """Concurrent callers share one scan; one for each delays handshakes past their timeout in a large fleet."""
    global connection_owners, owner_scan_time
    request_time = time.monotonic()
    with owner_scan_lock:
        if owner_scan_time < request_time:
            owner_scan_time, connection_owners = time.monotonic(), read_connection_owners()
        return connection_owners.get(port)


def forward_connection(depot, client, client_port):
    source = find_connection_owner(client_port) or depot
    reset_counts = (source.reset_count, depot.reset_count)

    def forward_bytes(reader, writer, sender, receiver):
        with contextlib.suppress(OSError, ValueError):
            while reset_counts == (source.reset_count, depot.reset_count):
                is_readable = select.select([reader], [], [], 0.5)[0]
                partition_end_time = sender.partition_end_time * (sender.partition_index != receiver.partition_index)
                if time.monotonic() < max(sender.blocked_out_until, receiver.blocked_in_until, partition_end_time):
                    time.sleep(0.1)
                elif is_readable:
                    if not (data := reader.recv(1 << 18)):
                        writer.shutdown(socket.SHUT_WR)
                        return
                    writer.sendall(data)
                    if receiver.name[:2] in OPTIONS.slow_devices.split(",") and (ROOT / "writing").exists():
                        time.sleep(len(data) * 8e-6 / OPTIONS.link_mbit)
                        for path in set(receiver.directory.glob("snapshots/*.internal")) - changed_row_files:
                            changed_row_files.add(path)
                            record_event("changed_rows", site=receiver.name)
        for endpoint in (reader, writer):
            with contextlib.suppress(OSError):
                endpoint.shutdown(socket.SHUT_RDWR)

    with client, contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", depot.port)) as server:
        for endpoint in (client, server):
            endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        thread = start_thread(forward_bytes, server, client, depot, source)
        forward_bytes(client, server, source, depot)
        thread.join()


def accept_connections(depot, listener):
    while True:
        client, (_, client_port) = listener.accept()
        start_thread(forward_connection, depot, client, client_port)


def get_live_depots():
    return [depot for depot in depots if not depot.is_revoked]


def run_sync_loop(site):
    while not load_stopped.wait(site.random.uniform(0.5, 2 if site.is_watching else 7)):
        depot = site.random.choice(get_live_depots() + [None])
        if not site.is_watching:
            site.run_round(depot)
            continue
        with site.lock:
            site.check_process_exit()
            if not site.is_offline and (not site.process or site.process.poll() is not None):
                site.process = site.start_command("sync", "--watch")


def start_device(site):
    site.start_client()
    sites.append(site)
    devices.append(site)
    if not site.is_embedded:
        load_threads.append(start_thread(run_sync_loop, site))


def join_site(site, is_enrolled=False):
    credentials = ROOT / f"{site.name}.credentials"
    if not is_enrolled:
        addresses = [depot.address for depot in get_live_depots() if depot is not site]
        with headquarters_lock:
            depots[0].run_command(
                "enroll",
                "--name",
                site.name,
                "--role",
                "depot" if site.is_depot else "device",
                "--output",
                credentials,
                "--depot",
                *site.random.sample(addresses, len(addresses)),
                is_required=True,
            )
    for _ in range(30):
        if site.run_command("join", "--credentials", credentials)[0] == 0:
            return
        time.sleep(2)
    raise RuntimeError(f"join {site.name} failed 30 times")


def wait_for_replication(site):
    """With the client stopped, wait until all other depots show the site's own transactions, so its disk is
    expendable."""
    own = {author: count for author, count in site.get_ledger().items() if author[:2] == site.name[:2]}
    for _ in range(30):
        if all(own.items() <= depot.get_ledger().items() for depot in get_live_depots() if depot is not site):
            return True
        if load_stopped.wait(0.5):
            break
    return False


def remove_database(path):
    for suffix in ("", "-wal", "-shm"):
        Path(f"{path}{suffix}").unlink(missing_ok=True)


def copy_directory(source, target):
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(
        source, target, ignore=lambda directory, names: [name for name in names if Path(directory, name).is_socket()]
    )


def inject_disk_loss(site, kind, generator):
    image = ROOT / f"{site.name}.image"
    with disk_loss_lock:
        site.stop_client()
        if wait_for_replication(site):
            with headquarters_lock if site.name == "hq" else contextlib.nullcontext(), site.lock:
                site.stop_processes()
                variant = (
                    generator.choice(["old data.db", "old log.db", "no log.db", "no control.db"])
                    if kind.startswith("file")
                    else kind
                )
                if variant.startswith(("rollback", "old")) and not image.exists():
                    copy_directory(site.directory, image)
                    variant = "image"
                record_event("disk_loss", site=site.name, variant=variant)
                if variant.startswith(("old", "no")):
                    file_name = variant.split()[1]
                    remove_database(site.directory / file_name)
                    for suffix in ("", "-wal") * variant.startswith("old"):
                        if (image / (file_name + suffix)).exists():
                            shutil.copy(image / (file_name + suffix), site.directory)
                elif variant == "rollback_depot":
                    copy_directory(image, site.directory)
                elif variant == "restore_depot":
                    if generator.random() < 0.5:
                        shutil.rmtree(site.directory)
                    site.run_command("restore", site.backup, is_required=True)
                elif variant == "empty_depot":
                    shutil.rmtree(site.directory)
                    join_site(site, is_enrolled=True)
                if variant.endswith(("depot", "data.db")):
                    site.begin_incarnation()
                if site.is_depot:
                    site.start_server()
        site.start_client()
        load_stopped.wait(5 * site.is_depot)


def inject_live_restore(site):
    """Restore data.db with SQLite's backup API while Syncline runs. The first call makes the copy."""
    copy_file = ROOT / f"{site.name}.copy.db"
    if not copy_file.exists():
        if site.run_shell_command(f".backup {copy_file}"):
            remove_database(copy_file)
        return
    with disk_loss_lock:
        site.stop_client()
        if wait_for_replication(site):
            with headquarters_lock if site.name == "hq" else contextlib.nullcontext():
                record_event("disk_loss", site=site.name, variant="live_restore")
                site.run_shell_command(f".restore {copy_file}")
            site.begin_incarnation()
        site.start_client()


def inject_power_loss(site, generator):
    """Kill the site's processes, and return most database files to their contents at their last fsync."""
    with headquarters_lock if site.name == "hq" else contextlib.nullcontext(), site.lock:
        site.kill_client()
        time.sleep(generator.choice([0, 1, 3]))  # Without the client's fsyncs, more merges are unsynced.
        site.stop_processes()
        for path in [*site.directory.glob("*.db"), *site.directory.glob("*.db-wal")]:
            if generator.random() < 0.7:
                durable_path = (
                    ROOT / "durable" / subprocess.check_output(["stat", "-c", "%i-%.9W", path], text=True).strip()
                )
                contents = durable_path.read_bytes() if durable_path.exists() else b""
                if contents != path.read_bytes():
                    record_event(
                        "unsynced_loss",
                        site=site.name,
                        file=path.name,
                        size=path.stat().st_size,
                        durable_size=len(contents),
                    )
                    path.write_bytes(contents)
        for path in site.directory.glob("*.db-shm"):
            path.unlink()
        record_event("reset", site=site.name, is_power_loss=True)
        if site.is_depot:
            site.start_server()
        site.start_client()


def run_concurrent_command(site, generator):
    others = [depot for depot in get_live_depots() if depot is not site]
    choices = [
        ["status", "--json"],
        ["quarantine", "--replay"],
        ["violations"],
        ["repair"],
        ["backup", ROOT / f"{site.name}.scratch"],
        ["snapshot", ROOT / f"{site.name}.scratch"],
        ["export", ROOT / f"{site.name}.scratch"],
    ]
    if others:
        address = generator.choice(others).address
        choices += [
            ["digest", "--json", "--depot", address],
            ["compare", "--json", "--depot", address],
            ["sync", "--json", "--depot", address],
        ] * 2
    arguments = generator.choice(choices)
    code, output = site.run_command(*arguments)
    (ROOT / f"{site.name}.scratch").unlink(missing_ok=True)
    record_event("command", site=site.name, command=arguments[0], code=code, output=output[:300])
    if '"diverged"' in output:
        add_violation("DIGEST_VERDICT", f"{site.name}: {output}")
    elif code > 0 and arguments[0] not in ("digest", "compare", "sync", "snapshot"):
        add_violation("COMMAND_FAILURE", f"{site.name}: {arguments[0]}: exit code {code}: {output[:200]}")


def run_second_watch(site, generator, duration_s):
    """Run `sync --watch` beside the site's other processes for `duration_s`, and pause each of them in turn."""
    others = [depot for depot in get_live_depots() if depot is not site]
    if not others:
        return
    with site.lock:
        second_process = site.start_command("sync", "--watch", "--depot", generator.choice(others).address)
    end_time = time.monotonic() + duration_s
    while time.monotonic() < end_time and not load_stopped.wait(generator.uniform(0, 1.5)):
        paused_process = generator.choice([second_process, site.bridge if site.is_embedded else site.process])
        send_signal(paused_process, signal.SIGSTOP)
        load_stopped.wait(generator.uniform(0, 2))
        send_signal(paused_process, signal.SIGCONT)
    record_event("second_watch", site=site.name, code=second_process.poll())
    send_signal(second_process, generator.choice([signal.SIGKILL, signal.SIGTERM]))
    site.wait_for_command(second_process)


def check_false_author(site, author):
    """Sync with the credentials of `site` and a copy of the data.db of `author` that has an unsent edit."""
    actor = Site(f"{site.name}swapped")
    actor.directory.mkdir()
    shutil.copy(site.directory / "identity", actor.directory)
    with author.lock, author.open_database() as source:
        with contextlib.closing(sqlite3.connect(actor.directory / "data.db")) as target:
            source.backup(target)
    actor.execute_script("UPDATE tag SET a = 'false author';")
    code, output = actor.run_command("sync")
    record_event("access", site=actor.name, command="sync", code=code)
    if code != 1:
        add_violation("ACCESS", f"{site.name} with the data.db of {author.name}: exit code {code}: {output[:200]}")
    shutil.rmtree(actor.directory)


def check_access_control(site, generator):
    """Run a command that P8 forbids."""
    if not site.is_depot and generator.random() < 0.5:
        check_false_author(site, generator.choice([other for other in sites if other.name[:2] != site.name[:2]]))
        return
    table = generator.choice(["ledger", "parent"])
    attempts = [(site, ["sql", f"ALTER TABLE {table} ADD forbidden"]), (site, ["sql", "DELETE FROM _syncline_outbox"])]
    if site.name != "hq":
        attempts += [
            (site, ["migrate", ROOT / "migrations", "--yes"]),
            (site, ["revoke", "l0"]),
            (
                site,
                [
                    "enroll",
                    "--name",
                    "forbidden",
                    "--role",
                    "device",
                    "--depot",
                    depots[0].address,
                    "--output",
                    ROOT / "forbidden.credentials",
                ],
            ),
        ]
    if site.is_depot:
        attempts += [(Site("foreign"), ["sync", "--depot", site.address])] * 3
    actor, arguments = generator.choice(attempts)
    code, output = actor.run_command(*arguments)
    record_event("access", site=actor.name, command=arguments[0], code=code)
    if code in (0, 5):
        add_violation("ACCESS", f"{actor.name}: {arguments}: exit code {code}: {output[:200]}")


def inject_fault(site, kind, generator):
    duration_s = generator.uniform(1, 14)
    if (
        site.backup
        and kind in ("restore_depot", "restore_device", "clone")
        and time.monotonic() - START_TIME < OPTIONS.restore_after
    ):
        return
    if kind in ("restore_depot", "restore_device", "clone") and (not site.backup or generator.random() < 0.2):
        kind = "backup"
    record_event("fault", site=site.name, fault=kind, duration_s=round(duration_s, 1))
    if kind in ("kill", "terminate", "offline"):
        with headquarters_lock if site.name == "hq" else contextlib.nullcontext(), site.lock:
            site.is_offline = True
            (ROOT / f"{site.name}.offline").touch()
            if site.is_embedded and kind == "kill":
                site.kill_client()
                site.start_client()
            site.stop_processes(signal.SIGTERM if kind == "terminate" else signal.SIGKILL)
        load_stopped.wait(generator.uniform(0.2, 1) * OPTIONS.offline_seconds if kind == "offline" else duration_s / 4)
        site.is_offline = False
        (ROOT / f"{site.name}.offline").unlink()
        if site.is_depot:
            site.start_server()
    elif kind == "lose_log":  # With one depot, each device that is behind then needs a snapshot.
        with headquarters_lock, site.lock:
            site.stop_processes(signal.SIGTERM)
            remove_database(site.directory / "log.db")
            site.start_server()
        load_stopped.wait(15)
    elif kind == "recover":
        snapshot_file, source = ROOT / f"{site.name}.snapshot", generator.choice(
            [other for other in sites if other is not site and other.name != OPTIONS.revoke_device]
        )
        with source.lock:
            process = source.start_command("snapshot", snapshot_file, stdout=subprocess.PIPE)
        if source.wait_for_command(process)[0] == 0:
            load_stopped.wait(duration_s / 2)
            record_event(
                "recover", site=site.name, source=source.name, code=site.run_command("recover", snapshot_file)[0]
            )
        snapshot_file.unlink(missing_ok=True)
    elif kind == "full_disk":  # Writes beyond max_size fail in Syncline's processes.
        max_size, end_time = int(2 ** generator.uniform(14, 22)), time.monotonic() + duration_s
        while max_size != resource.RLIM_INFINITY:
            if load_stopped.wait(0.5) or time.monotonic() > end_time:
                max_size = resource.RLIM_INFINITY
            for process in [process for process in site.commands if process.poll() is None]:
                with contextlib.suppress(ProcessLookupError):
                    resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (max_size, resource.RLIM_INFINITY))
    elif kind == "kill_migrate":
        for process in [process for process in depots[0].commands if process.args[1] == "migrate"]:
            send_signal(process, signal.SIGKILL)
    elif kind == "power":
        inject_power_loss(site, generator)
    elif kind == "pause":
        paused = [process for process in site.commands if process.poll() is None]
        paused += [site.bridge] * site.is_embedded
        record_event("outage", site=site.name, duration_s=duration_s)
        for process in paused:
            send_signal(process, signal.SIGSTOP)
        if "second_sync" in FAULTS and not site.is_depot:
            load_threads.append(start_thread(site.run_round))
        load_stopped.wait(duration_s)
        for process in paused:
            send_signal(process, signal.SIGCONT)
    elif kind == "cut":
        direction, end_time = generator.choice(["in", "out", "both", "both"]), time.monotonic() + duration_s * 2
        site.blocked_in_until, site.blocked_out_until = end_time * (direction != "out"), end_time * (direction != "in")
        record_event("outage", site=site.name, duration_s=duration_s * 2)
    elif kind == "reset":
        site.reset_count += 1
    elif kind == "kill_client":
        site.kill_client()
        site.start_client()
    elif kind == "command":
        run_concurrent_command(site, generator)
    elif kind == "maintenance":
        for _ in range(6):
            site.run_shell_command(generator.choice(MAINTENANCE_STATEMENTS))
            load_stopped.wait(generator.random())
    elif kind == "live_restore":
        inject_live_restore(site)
    elif kind == "access":
        check_access_control(site, generator)
    elif kind == "second_sync":
        for thread in [start_thread(site.run_round, generator.choice(get_live_depots())) for _ in range(2)]:
            thread.join()
    elif kind == "delegate":  # Without --depot, the site's watcher runs the round.
        site.run_round()
    elif kind == "second_watch":
        run_second_watch(site, generator, duration_s * 2)
    elif kind == "partition":  # Splits the whole fleet into two groups, and replaces the previous split.
        end_time = time.monotonic() + duration_s * 2
        for member in list(sites):
            member.partition_index, member.partition_end_time = generator.randrange(2), end_time
    elif kind in ("pin", "pin_depot"):
        version, pin = site.query_rows("SELECT schema_version, pinned_version FROM syncline_status")[0]
        site.run_command(*(["unpin"] if pin else ["pin", version + generator.randint(0, 1)]))
    elif kind in ("clock", "clock_depot"):
        site.set_skew(int(generator.choice(OPTIONS.skews.split(","))))
        load_stopped.wait(duration_s)
        site.set_skew(0)
        while not site.is_depot and not load_stopped.wait(generator.uniform(1, 5)) and site.run_round() != 0:
            pass  # One clock error between two complete rounds, which excludes K10.
    elif kind == "backup":
        (ROOT / f"{site.name}.backup").unlink(missing_ok=True)
        site.backup = None
        site.run_command("backup", ROOT / f"{site.name}.backup", is_required=True)
        site.backup, site.backup_author = ROOT / f"{site.name}.backup", site.author
    elif kind == "join":
        with headquarters_lock:
            index = len(list(ROOT.glob("l?.log")))
            (ROOT / f"l{min(index, 9)}.log").touch()
        if index < 10 and len(devices) < OPTIONS.devices + 3:
            join_site(device := Site(f"l{index}"))
            start_device(device)
    elif kind == "clone":
        if len(devices) < OPTIONS.devices + 3:
            site.copy_count += 1
            clone = Site(f"{site.name}c{site.copy_count}")
            clone.run_command("restore", site.backup, is_required=True)
            record_event("incarnation", site=clone.name, author=clone.author, parent=site.backup_author)
            start_device(clone)
    elif kind == "restore_device":  # The replaced files sync once, at once or at the end of the run.
        site.stop_client()
        with site.lock:
            site.stop_processes()
            site.run_command("restore", site.backup, is_required=True)
            site.begin_incarnation()
            replaced = Site(f"{site.name}x{site.copy_count}")
            next(site.directory.glob("replaced-*")).rename(replaced.directory)
        site.start_client()
        replaced_sites.append(replaced)
        if generator.random() < 0.7:
            replaced.run_command("sync")
    else:
        inject_disk_loss(site, kind, generator)


def run_fault(site, kind, generator):
    try:
        inject_fault(site, kind, generator)
    finally:
        site.fault_lock.release()


def schedule_faults():
    generator = random.Random(f"{OPTIONS.seed}faults")
    while FAULTS and not load_stopped.wait(generator.expovariate(1 / OPTIONS.fault_interval)):
        kind = generator.choice(FAULTS)
        candidates = get_live_depots() * (kind in DEPOT_FAULTS) + devices * (kind in DEVICE_FAULTS)
        candidates = [
            site
            for site in candidates
            if (site.has_clock_faults or not kind.startswith("clock"))
            and not (kind in ("empty_depot", "pin_depot") and site.name == "hq")
            and not (
                site.name == OPTIONS.revoke_device
                and kind in ("clone", "file_device", "live_restore", "command", "recover")
            )
            and not (OPTIONS.spare_depots and site.is_depot and kind in ("kill", "terminate"))
        ]
        if candidates and (site := generator.choice(candidates)).fault_lock.acquire(blocking=False):
            load_threads.append(start_thread(run_fault, site, kind, random.Random(generator.random())))


def upgrade_site(site):
    fractions = map(float, OPTIONS.depot_upgrade_range.split(",")) if site.is_depot else (0.15, 0.9)
    load_stopped.wait(OPTIONS.seconds * site.random.uniform(*fractions))
    with site.fault_lock, headquarters_lock if site.name == "hq" else contextlib.nullcontext(), site.lock:
        has_driver = site.bridge is not None  # Plain clients stay connected.
        if has_driver:
            site.kill_client()
        site.stop_processes()
        site.launcher = LAUNCHER
        record_event("upgrade", site=site.name)
        if site.is_depot:
            site.start_server()
        if has_driver:
            site.start_client()


def publish_migrations():
    while not OPTIONS.previous_migrations and any(depot.launcher != LAUNCHER for depot in depots):
        if load_stopped.wait(1):
            return
    for number in range(2, len(VERSIONS)):
        if load_stopped.wait(OPTIONS.seconds * 0.7 / len(VERSIONS)):
            return
        (ROOT / f"migrations/V{number}__change.sql").write_text(VERSIONS[number]["sql"])
        if (number - 1) % OPTIONS.files_per_migrate:
            continue
        while True:
            with headquarters_lock:
                if depots[0].run_command("migrate", ROOT / "migrations", "--yes")[0] == 0:
                    break
            if load_stopped.wait(3):
                return
        record_event("migration", version=number, is_previous_release=depots[0].launcher != LAUNCHER)


def advance_fleet_time():
    step_s, offset_s = round(OPTIONS.days * 86400 / OPTIONS.day_steps), 0
    while not load_stopped.wait(OPTIONS.seconds / (OPTIONS.day_steps + 0.5)):
        offset_s += step_s
        write_offset(ROOT / "fleet.clock", offset_s)
        record_event("advance", offset_s=offset_s)


def revoke_depot():
    load_stopped.wait(OPTIONS.seconds * 0.45)
    site = depots[-1]
    with site.fault_lock, headquarters_lock:
        site.is_revoked = True
        record_event("revoke_depot", site=site.name)
        if OPTIONS.revoke_depot == "destroyed":
            site.stop_processes()
        depots[0].run_command(
            "revoke", site.name, *["--key-destroyed"] * (OPTIONS.revoke_depot == "destroyed"), is_required=True
        )


def inject_depot_outage():
    """Stop the last depot's server until the load ends. Its application continues to write."""
    load_stopped.wait(OPTIONS.seconds * 0.1)
    site = depots[-1]
    with site.fault_lock:
        record_event("fault", site=site.name, fault="dead_depot")
        site.stop_processes()
        load_stopped.wait()
        site.start_server()


def record_truncation():
    """Record the number of streams whose first entries headquarters' log no longer has."""
    uri = f"file:{depots[0].directory}/log.db?mode=ro"
    with contextlib.closing(sqlite3.connect(uri, uri=True, timeout=90)) as connection:
        stream_count = connection.execute("SELECT count(*) FROM stream WHERE floor_offset > 0").fetchone()[0]
    record_event("truncation", stream_count=stream_count)


def revoke_device():
    """Revoke the device, and record the time from which every depot has the revocation."""
    load_stopped.wait(OPTIONS.seconds * 0.45)
    site = next(device for device in devices if device.name == OPTIONS.revoke_device)
    with disk_loss_lock:  # A disk loss could destroy the only copy of the revocation.
        site.is_revoked = True
        with headquarters_lock:
            depots[0].run_command("revoke", site.name, is_required=True)
        for depot in get_live_depots():
            while True:
                with depot.lock:
                    code, output = depot.run_command("fleet", "--json")
                if code == 0 and any(
                    entry["name"] == site.name and entry["is_revoked"] for entry in json.loads(output)["sites"]
                ):
                    break
                if load_stopped.wait(2):
                    return
        record_event("device_revoked", site=site.name)


def start_fleet():
    subprocess.run(
        [
            "javac",
            "-proc:none",
            "-cp",
            get_class_path(LAUNCHER),
            "-d",
            ROOT / "classes",
            Path(__file__).with_name("JdbcBridge.java"),
        ],
        check=True,
    )
    for name in ("history", "migrations", "durable"):
        (ROOT / name).mkdir()
    for name in ("shift_clock", "record_fsync"):
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", "-o", ROOT / f"{name}.so", Path(__file__).with_name(f"{name}.c")],
            check=True,
        )
    write_offset(ROOT / "fleet.clock", 0)
    (ROOT / "plan.json").write_text(
        json.dumps(
            vars(OPTIONS) | dict(versions=VERSIONS, start=START_TIME, wall_origin=time.time() - time.monotonic())
        )
    )
    with contextlib.closing(sqlite3.connect(ROOT / "base.db")) as connection:
        connection.executescript(build_base_sql(OPTIONS.group_rows) + CORRECTION_SCHEMA_SQL * OPTIONS.corrections)
    depots.extend(Site(name, True) for name in DEPOT_NAMES[: OPTIONS.depots])
    sites.extend(depots)
    depots[0].run_command("init", "--from", ROOT / "base.db", is_required=True)
    if "access" in FAULTS:  # Another fleet with the same schema.
        foreign_site = Site("foreign")
        foreign_site.run_command("init", "--from", ROOT / "base.db", is_required=True)
        foreign_site.execute_script("UPDATE tag SET a = 'foreign';")
    for depot in depots:
        if depot.name != "hq":
            join_site(depot)
        depot.start_server()
        depot.start_client()
    if OPTIONS.revoke_depot or OPTIONS.depots == 1:  # Own edits of a revoked or only depot may be lost with it.
        (ROOT / f"{depots[-1].name}.idle").touch()
    new_devices = [Site(f"l{index}") for index in range(OPTIONS.devices)]
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(join_site, new_devices))
    for index, device in enumerate(new_devices):
        device.is_watching = index % 2 == 0
        start_device(device)


def find_correction_obstacle(live_sites):
    """Return None once headquarters has corrected every late edit and all `live_sites` show its rows."""
    if edit_count := depots[0].query_rows("SELECT uncorrected_edit_count FROM syncline_status")[0][0]:
        return f"uncorrected_edit_count={edit_count}"
    expected_rows = depots[0].read_corrected_rows()
    names = [site.name for site in live_sites if site.read_corrected_rows() != expected_rows]
    return f"corrected rows differ from hq on {names}" if names else None


def drain_fleet():
    """Remove all faults and pins, and wait for convergence without restarting a running process."""
    live_sites = [site for site in sites if not site.is_revoked]
    for site in sites:
        site.blocked_in_until = site.blocked_out_until = 0
    for site in live_sites + replaced_sites:
        if site.query_rows("SELECT pinned_version FROM syncline_status")[0][0]:
            site.run_command("unpin", is_required=True)
    record_event("drain")
    migration_file_count = len(list((ROOT / "migrations").iterdir()))  # Without faults, `migrate` must publish them.
    deadline = time.monotonic() + DRAIN_TIMEOUT_S
    status_sql = (
        "SELECT latest_schema_version - schema_version, pending_edit_count, quarantined_edit_count FROM syncline_status"
    )
    while True:
        for site in replaced_sites:
            site.run_command("sync")
        with ThreadPoolExecutor(4) as executor:
            codes = list(
                executor.map(
                    lambda site: 0 if site.process and site.process.poll() is None else site.run_round(),
                    [device for device in devices if not device.is_revoked],
                )
            )
        if depots[0].query_rows("SELECT latest_schema_version FROM syncline_status")[0][0] <= migration_file_count:
            codes.append(depots[0].run_command("migrate", ROOT / "migrations", "--yes")[0])
        time.sleep(2)
        states = {
            site.name: (
                site.query_rows(status_sql)[0],
                sum(site.get_ledger().values()),
                site.query_rows("SELECT schema_version FROM syncline_status")[0][0],
            )
            for site in live_sites
        }
        obstacle = OPTIONS.corrections and find_correction_obstacle(live_sites)
        if not any(codes) and len(set(states.values())) == 1 and states["hq"][0] == (0, 0, 0) and not obstacle:
            break
        if time.monotonic() > deadline:
            add_violation(
                "NO_CONVERGENCE",
                f"exit codes {codes}; (versions behind, pending, held), transactions, version: {states} {obstacle or ''}",
            )
            break
    for site in sites:
        site.stop_client()
        site.check_process_exit()
    for site in live_sites:
        if (result := site.query_rows("PRAGMA integrity_check")) != [("ok",)]:
            add_violation("INTEGRITY", f"{site.name}: {result[:3]}")
        if differences := site.query_rows("SELECT * FROM syncline_differences"):
            add_violation("REPAIRED_DIFFERENCE", f"{site.name}: {len(differences)} rows: {differences[:2]}")
        if site.query_rows("SELECT 1 FROM sqlite_schema WHERE name = 'local_trigger_failure'"):
            add_violation("LOCAL_TRIGGER", f"{site.name}: {site.query_rows('SELECT * FROM local_trigger_failure')[:3]}")
        violations = site.query_rows(site.query_rows("SELECT sql FROM syncline_violation_query")[0][0])
        if (code := site.run_command("violations", "--check")[0]) != int(bool(violations)):
            add_violation("VIOLATION_LIST", f"{site.name}: --check exits with {code} for {len(violations)} violations")
        dropped_values = None
        code, output = site.run_command("quarantine", "--json", "--limit", 100000)
        if code == 0 and json.loads(output)["next_page"] is None:
            dropped_values = sorted(
                {str(value) for entry in json.loads(output)["dropped_values"] for value in entry["values"].values()}
            )
        typed_conflicts = [
            [parse_row_key(table, key), column, encode_value(value), kind]
            for table, key, column, value, kind in site.query_rows(
                "SELECT table_name, row_key, column_name, lost_value, kind FROM syncline_conflicts"
            )
            if table in TYPED_TABLES
        ]
        record_event(
            "final",
            site=site.name,
            typed_conflicts=typed_conflicts,
            version=states[site.name][2],
            dropped_values=dropped_values,
            corrected_rows=site.read_corrected_rows() if OPTIONS.corrections else None,
            restamped_edit_count=site.query_rows("SELECT total(edit_count) FROM syncline_restamping")[0][0],
            conflicts=site.query_rows(
                "SELECT table_name, iif(table_name LIKE 'bulk%', row_key / 1000000, row_key), column_name, lost_value, kind, min(lost_time), "
                "count(*) / count(DISTINCT row_key) "
                f"FROM syncline_conflicts WHERE table_name NOT IN {tuple(TYPED_TABLES)} "
                "AND typeof(lost_value) <> 'blob' GROUP BY 1, 2, 3, 4, 5"
            ),
        )


replaced_sites, changed_row_files = [], set()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
print(ROOT, *sys.argv[1:], flush=True)
try:
    start_fleet()
    (ROOT / "writing").touch()
    load_threads += [start_thread(schedule_faults), start_thread(publish_migrations)]
    if OPTIONS.upgrade:
        load_threads += [start_thread(upgrade_site, site) for site in sites]
    if OPTIONS.days:
        load_threads.append(start_thread(advance_fleet_time))
    if OPTIONS.revoke_depot:
        load_threads.append(start_thread(revoke_depot))
    if OPTIONS.dead_depot:
        load_threads.append(start_thread(inject_depot_outage))
    if OPTIONS.revoke_device:
        load_threads.append(start_thread(revoke_device))
    time.sleep(OPTIONS.seconds)
    (ROOT / "writing").unlink()
    load_stopped.set()
    for load_thread in load_threads:
        load_thread.join()
    drain_fleet()
    record_truncation()
finally:
    load_stopped.set()
    for child in processes:
        send_signal(child, signal.SIGKILL)
        child.wait()
exit_code = Checker(ROOT).check_run()
if exit_code == 0 and not OPTIONS.keep:
    shutil.rmtree(ROOT)
sys.exit(exit_code)
