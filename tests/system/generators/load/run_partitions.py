#!/usr/bin/env python3
"""Runs a partitioned fleet under load and faults, and checks the record with check_partitions.py."""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import sqlite3
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from check_partitions import SHARED, check_record
from fleet import Fleet, PromiseViolation, get_free_address, run_scenario
from support.clocks import DAY_S, HOUR_S, MachineClocks
from support.depot_links import Proxy
from support.sync_processes import corrupt_table

REGIONS = ["regionalpha", "regionbravo", "regioncharlie", "regiondelta"]
SECRET_REGION = "regionsecret"
JOB_COUNT = 8
SCHEMA_SQL = """
CREATE TABLE ledger(region TEXT NOT NULL, id INTEGER NOT NULL, PRIMARY KEY(region, id));
CREATE TABLE shared_ledger(id INTEGER PRIMARY KEY);
CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE job(region TEXT NOT NULL, id INTEGER NOT NULL, state TEXT, note TEXT, spare0 TEXT, spare1 TEXT,
  PRIMARY KEY(region, id));
CREATE TABLE line(region TEXT NOT NULL, id INTEGER NOT NULL, job_id INTEGER NOT NULL, item TEXT,
  PRIMARY KEY(region, id), FOREIGN KEY(region, job_id) REFERENCES job ON UPDATE CASCADE ON DELETE CASCADE);
"""
MIRROR_SQL = """
CREATE TABLE local_mirror(region, id, state, PRIMARY KEY(region, id));
INSERT INTO local_mirror SELECT region, id, state FROM job;
CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN
  INSERT INTO local_mirror VALUES (new.region, new.id, new.state); END;
CREATE TRIGGER local_delete AFTER DELETE ON job BEGIN
  DELETE FROM local_mirror WHERE region = old.region AND id = old.id; END;
CREATE TRIGGER local_update AFTER UPDATE ON job BEGIN UPDATE local_mirror
  SET region = new.region, id = new.id, state = new.state WHERE region = old.region AND id = old.id; END;
"""
# The application process of a site, which runs under that site's clock. A request of null closes the connection.
APPLICATION_SOURCE = """
import json, sqlite3, sys
connection = None
for line in sys.stdin:
    sql, reply = json.loads(line), {"rows": []}
    try:
        if sql is None:
            connection and connection.close()
            connection = None
        else:
            connection = connection or sqlite3.connect(sys.argv[1], uri=True, timeout=30, isolation_level=None)
            cursor = connection.execute(sql)
            reply["rows"] = [dict(zip([column[0] for column in cursor.description], row)) for row in cursor]
    except sqlite3.Error as error:
        reply = {"error": repr(error)}
    print(json.dumps(reply), flush=True)
"""
FAULTS = (
    "subscribe,offline,kill_depot,pause_depot,cut_depot,kill_laptop,migrate,pin,restore_laptop,restore_depot,"
    "restore_headquarters,corrupt_laptop,delete_laptop_file,lose_depot_disk,wrong_clock,advance_days"
).split(",")


class Application:
    """A plain SQLite client of one site. Hold `lock` for a transaction, or while a fault replaces the site's file."""

    def __init__(self, load: "Load", site: str) -> None:
        self.load, self.site = load, site
        self.lock = threading.Lock()
        self.random = random.Random(f"{load.options.seed} {site}")
        self.has_wrong_clock = False
        self.process = subprocess.Popen(
            [sys.executable, "-c", APPLICATION_SOURCE, f"file:{load.fleet.root / site}/data.db?mode=rw"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env=load.clocks.get_environment(site),
        )

    def execute_sql(self, sql: str | None) -> list[dict]:
        print(json.dumps(sql), file=self.process.stdin, flush=True)
        reply = json.loads(self.process.stdout.readline())
        if "error" in reply:
            raise sqlite3.Error(f"{reply['error']}: {sql}")
        return reply["rows"]

    def read_state(self) -> dict:
        state = self.execute_sql("SELECT schema_version AS version, quarantined_edit_count FROM syncline_status")[0]
        state["regions"] = [row["name"] for row in self.execute_sql("SELECT name FROM syncline_subscription")]
        ledger_sql = f"SELECT region, id FROM ledger UNION ALL SELECT '{SHARED}', id FROM shared_ledger"
        state["ledger"] = {
            row["region"]: json.loads(row["ids"])
            for row in self.execute_sql(f"SELECT region, json_group_array(id) AS ids FROM ({ledger_sql}) GROUP BY 1")
        }
        names = [row["name"] for row in self.execute_sql("SELECT name FROM sqlite_schema WHERE type = 'table'")]
        state["rows"] = {
            f"{table}/{row.pop('region', SHARED)}/{row.pop('id')}": row
            for table in names
            if table in ("job", "line", "part", "local_mirror") or table.startswith("copy")
            for row in self.execute_sql(f"SELECT * FROM {table}")
        }
        return state

    def record_read(self, kind: str = "read") -> dict:
        try:
            self.execute_sql("BEGIN")
            return self.load.record_event(kind, site=self.site, **self.read_state())
        finally:
            self.execute_sql(None)

    def create_statement(self, state: dict, transaction_id: int) -> tuple[str, str]:
        """Return an action and its SQL. Each written value is unique to its transaction and column."""
        region, other_region = self.random.choice(state["regions"]), self.random.choice(state["regions"])
        job_id = self.random.randrange(JOB_COUNT)
        where = f"WHERE region = '{region}' AND id = {job_id}"
        columns = [row["name"] for row in self.execute_sql("SELECT name FROM pragma_table_info('job')")][2:]
        columns = [name for name in columns if not name.startswith("computed")]
        column = self.random.choice(columns)
        values = ", ".join(f"'{name}-{transaction_id}'" for name in columns)
        statements = [
            (12, "update", f"UPDATE job SET {column} = '{column}-{transaction_id}' {where}"),
            (2, "update_all", f"UPDATE job SET {column} = '{column}-{transaction_id}' WHERE id = {job_id}"),
            (
                5,
                "insert",
                f"INSERT OR IGNORE INTO job(region, id, {', '.join(columns)}) VALUES ('{region}', {job_id}, {values})",
            ),
            (1, "delete", f"DELETE FROM job {where}"),
            (1, "move", f"UPDATE OR IGNORE job SET region = '{other_region}' {where}"),
            (
                2,
                "insert_line",
                f"INSERT INTO line SELECT region, {transaction_id}, id, 'item-{transaction_id}' FROM job {where}",
            ),
            (2, "update_part", f"UPDATE part SET name = 'name-{transaction_id}' WHERE id = {job_id}"),
        ]
        if copies := sorted({key for key in state["rows"] if key.startswith("copy")}):
            table, region, row_id = self.random.choice(copies).split("/")
            where = f"WHERE region = '{region}' AND id = {row_id}"
            statements.append((2, "update_copy", f"UPDATE {table} SET note = 'copy-{transaction_id}' {where}"))
            statements.append((0.3, "delete_copy", f"DELETE FROM {table} {where}"))
        return self.random.choices(statements, [statement[0] for statement in statements])[0][1:]

    def record_write(self) -> None:
        try:
            self.execute_sql("PRAGMA foreign_keys = ON")
            self.execute_sql("BEGIN IMMEDIATE")
            state = self.read_state()
            # Statements of all sites are serialized, so the order of transaction ids is that of the timestamps.
            with self.load.statement_lock:
                self.load.transaction_count += 1
                transaction_id = self.load.transaction_count
                action, sql = self.create_statement(state, transaction_id)
                if self.has_wrong_clock:
                    action, sql = "append", "SELECT 1"
                self.execute_sql(sql)
                before, after = state["rows"], self.read_state()["rows"]
                edits = {
                    key: after.get(key) and {n: v for n, v in after[key].items() if v != before.get(key, {}).get(n, ())}
                    for key in before.keys() | after.keys()
                    if before.get(key) != after.get(key) and not key.startswith("local_")
                }
                regions = sorted({key.split("/")[1] for key in edits} or {self.random.choice(state["regions"])})
                for region in regions:
                    table, prefix = ("shared_ledger", "") if region == SHARED else ("ledger", f"'{region}', ")
                    self.execute_sql(f"INSERT INTO {table} VALUES ({prefix}{transaction_id})")
                time.sleep(0.005)
                self.execute_sql("COMMIT")
                fields = {"id": transaction_id, "action": action, "edits": edits, "written_regions": regions}
                self.load.record_event("write", site=self.site, **state, **fields)
        finally:
            self.execute_sql(None)

    def run_requests(self) -> None:
        while not self.load.is_stopped:
            with self.lock:
                try:
                    self.record_write() if self.random.random() < 0.6 else self.record_read()
                except sqlite3.Error as error:
                    self.load.record_event("client_error", site=self.site, message=str(error))
            time.sleep(self.random.expovariate(1 / self.load.options.request_interval))


class Load:
    def __init__(self, fleet: Fleet, options: argparse.Namespace) -> None:
        self.fleet, self.options = fleet, options
        self.random = random.Random(options.seed)
        self.clocks = MachineClocks(fleet)
        get_environment = self.clocks.get_environment
        java_options = f"-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 {os.getenv('JAVA_OPTS', '')}"
        self.clocks.get_environment = lambda site: get_environment(site) | {"JAVA_OPTS": java_options}
        self.depots = ["hq"] + [f"depot{index}" for index in range(options.depots)]
        self.laptops = [f"laptop{index}" for index in range(options.laptops)]
        self.watching_laptops = self.laptops[1::2]
        self.subscriptions = {site: self.random.sample(REGIONS, 2) for site in self.laptops}
        self.applications: dict[str, Application] = {}
        self.proxies: dict[str, Proxy] = {}
        self.sync_locks = {site: threading.Lock() for site in self.laptops}
        self.statement_lock = threading.Lock()
        self.undo_actions: dict[str, tuple] = {}
        self.pinned_laptops: set[str] = set()
        self.droppable_columns = ["spare0", "spare1"]
        self.events: list[dict] = []
        self.transaction_count = 0
        self.is_stopped = False
        self.start_time = time.monotonic()

    def record_event(self, kind: str, **fields: object) -> dict:
        event = {"kind": kind, "time": round(time.monotonic() - self.start_time, 2)}
        event |= {"day": self.clocks.state[0] // DAY_S} | fields
        self.events.append(event)
        if "rows" not in event and kind != "lists" and (kind != "sync" or event["exit_code"] or event["stderr"]):
            print(json.dumps(event)[:700], flush=True)
        return event

    def run_command(self, command: str, site: str, *arguments: object) -> int:
        result = self.fleet.run_command(command, site, *arguments, expected_code=None)
        fields = {"arguments": list(map(str, arguments)), "stderr": " ".join(result.stderr.split())}
        self.record_event(command, site=site, exit_code=result.returncode, **fields)
        return result.returncode

    def start_process(self, site: str) -> None:
        if site in self.depots:
            retention = ["--retention-days", self.options.retention_days]
            self.fleet.start_server(site, "--advertise", self.proxies[site].address, *retention)
        elif site in self.watching_laptops:
            with open(self.fleet.root / f"{site}.log", "ab") as log_file:
                self.fleet.servers[site] = subprocess.Popen(
                    [self.fleet.launcher, "sync", self.fleet.root / site, "--watch"],
                    stdin=subprocess.DEVNULL,
                    stdout=log_file,
                    stderr=log_file,
                    start_new_session=True,
                    env=self.clocks.get_environment(site),
                )

    def stop_site(self, site: str) -> None:
        """Kill the process of `site`, and suspend its rounds until `resume_site`."""
        if site in self.laptops:
            self.sync_locks[site].acquire()
        if site in self.fleet.servers:
            self.fleet.kill_server(site)

    def resume_site(self, site: str) -> None:
        self.start_process(site)
        if site in self.laptops:
            self.sync_locks[site].release()

    def sync_laptop(self, site: str) -> int:
        return self.run_command("sync", site, "--depot", self.proxies[random.choice(self.depots)].address)

    def run_rounds(self, site: str) -> None:
        while not self.is_stopped:
            with self.sync_locks[site]:
                self.sync_laptop(site)
            time.sleep(random.uniform(1, 8))

    def start_fleet(self) -> None:
        fleet = self.fleet
        with contextlib.closing(sqlite3.connect(fleet.root / "base.db")) as connection:
            connection.executescript(SCHEMA_SQL)
            for row_id in range(JOB_COUNT):
                connection.execute("INSERT INTO part VALUES (?, 'seed')", [row_id])
                for region in [*REGIONS, SECRET_REGION] if row_id < JOB_COUNT - 2 else []:
                    connection.execute("INSERT INTO job(region, id, state) VALUES (?, ?, 'seed')", [region, row_id])
            connection.commit()
        fleet.run_command("init", "hq", "--from", fleet.root / "base.db", "--partition-column", "region")
        fleet.schema_version = 1
        for site in self.depots:
            if site != "hq":
                fleet.join_site(site, "depot")
                fleet.addresses[site] = get_free_address()
            self.proxies[site] = Proxy(fleet.addresses[site])
            self.start_process(site)
        csv_file = fleet.root / "laptops.csv"
        csv_rows = [f"{site},{' '.join(regions)}" for site, regions in self.subscriptions.items()]
        csv_file.write_text("\n".join(["name,partitions", *csv_rows]))
        fleet.run_command(
            "enroll", "hq", "--csv", csv_file, "--depot", self.proxies["hq"].address, "--output", fleet.root
        )
        for site in self.laptops:
            fleet.run_command("join", site, "--credentials", fleet.root / f"{site}.credentials")
        for site in self.laptops[:2]:
            self.clocks.execute_sql(site, MIRROR_SQL)
        self.applications = {site: Application(self, site) for site in self.depots + self.laptops}
        self.applications["hq"].record_read("initial")
        for site in self.laptops:
            self.start_process(site)
        # A first backup, so that the first fault of a site already restores it.
        for site in self.applications if "restore" in self.options.faults or "disk" in self.options.faults else []:
            self.run_command("backup", site, fleet.root / f"{site}.backup")

    def publish_migration(self) -> None:
        version = self.fleet.schema_version + 1
        column = f"computed{version}"
        statements = {
            "add": f"ALTER TABLE job ADD added{version} TEXT",
            "transform": f"ALTER TABLE job ADD {column} TEXT; UPDATE job SET {column} = upper(state)",
            "count": f"ALTER TABLE job ADD {column} INTEGER; UPDATE job SET {column} ="
            " (SELECT count(*) FROM line WHERE line.region = job.region AND line.job_id = job.id)",
            "copy": f"CREATE TABLE copy{version}(region TEXT NOT NULL, id INTEGER NOT NULL, state TEXT, note TEXT,"
            f" PRIMARY KEY(region, id)); INSERT INTO copy{version} SELECT region, id, state, note FROM job",
        }
        if self.droppable_columns:
            statements["drop"] = f"ALTER TABLE job DROP {self.droppable_columns[0]}"
        change = self.random.choice([name for name in self.options.migrations.split(",") if name in statements])
        path = self.fleet.root / f"migrations/V{version}__change.sql"
        # A failed `migrate` can still publish its file (rec14), so the next attempt repeats that file.
        if path.exists():
            change = path.read_text().split()[1]
        else:
            path.write_text(f"-- {change}\n{statements[change]};")
        known_ids = self.applications["hq"].record_read()["ledger"]
        if self.run_command("migrate", "hq", path.parent, "--yes") == 0:
            self.fleet.schema_version = version
            dropped = self.droppable_columns.pop(0) if change == "drop" else None
            self.droppable_columns += [f"added{version}"] if change == "add" else []
            fields = {"version": version, "change": change, "dropped_column": dropped, "ledger_before": known_ids}
            self.record_event("migration", **fields, ledger_after=self.applications["hq"].record_read()["ledger"])

    def has_replicated_writes(self, site: str) -> bool:
        """Wait up to 5 s for every other depot to show the transactions of `site`."""
        written_ids = {event["id"] for event in self.events if event["kind"] == "write" and event["site"] == site}
        sql = "SELECT id FROM ledger UNION SELECT id FROM shared_ledger"
        for _ in range(10):
            if all(written_ids <= {row[0] for row in self.fleet.query_rows(depot, sql)} for depot in self.depots):
                return len(self.depots) > 1
            time.sleep(0.5)
        return False

    def replace_file(self, fault: str, site: str) -> None:
        backup_file = self.fleet.root / f"{site}.backup"
        needs_backup = fault.startswith("restore") or fault == "lose_depot_disk"
        if needs_backup and not backup_file.exists():
            self.run_command("backup", site, backup_file)
            return
        with self.applications[site].lock:
            if fault == "lose_depot_disk" and not self.has_replicated_writes(site):
                return
            self.stop_site(site)
            if needs_backup:
                if fault == "lose_depot_disk":
                    shutil.rmtree(self.fleet.root / site)
                self.record_event("reset", site=site, fault=fault)
                self.run_command("restore", site, backup_file)
                backup_file.unlink()
            elif fault == "corrupt_laptop":
                corrupt_table(self.fleet, site, "shared_ledger")
                self.fleet.run_command("backup", site, self.fleet.root / "corrupt.backup", expected_code=None)
                self.record_event("reset", site=site, fault=fault)
                self.run_command("sync", site)
            elif self.run_command("sync", site) == 0:
                for path in (self.fleet.root / site).glob("data.db*"):
                    path.unlink()
                self.record_event("reset", site=site, fault=fault)
                self.run_command("sync", site)
        self.resume_site(site)

    def boot_with_wrong_clock(self, site: str) -> None:
        """The laptop only appends to its ledger meanwhile, because the model has no time for those edits."""
        application = self.applications[site]
        self.stop_site(site)
        with application.lock:
            has_synced = self.sync_laptop(site) == 0
            if has_synced:
                application.has_wrong_clock = True
                self.clocks.reboot_machine(site, self.random.choice([-2, 2]) * HOUR_S)
                self.record_event("clock_error", site=site, error_s=self.clocks.get_clock_error(site))
        if has_synced:
            time.sleep(2)
            self.sync_laptop(site)
            with application.lock:
                self.clocks.set_clock_error(site, 0)
                self.record_event("clock_error", site=site, error_s=0)
                self.sync_laptop(site)
                application.has_wrong_clock = False
        self.resume_site(site)

    def inject_fault(self, fault: str) -> None:
        site = self.random.choice(self.depots if "depot" in fault else self.laptops)
        if fault in ("migrate", "restore_headquarters"):
            site = "hq"
        needs_depots = fault in ("corrupt_laptop", "delete_laptop_file")
        if (
            ("hq" if fault == "subscribe" else site) in self.undo_actions
            or (fault == "restore_depot" and site == "hq")
            or (needs_depots and self.undo_actions.keys() & set(self.depots))
        ):
            return
        self.record_event("fault", fault=fault, site=site)
        undo_action = None
        if fault == "subscribe":
            regions = self.random.sample(REGIONS, self.random.choice([1, 2, 2, 3]))
            if self.run_command("subscribe", "hq", site, *regions) == 0:
                self.subscriptions[site] = regions
        elif fault in ("offline", "kill_laptop", "kill_depot"):
            self.stop_site(site)
            undo_action = (self.resume_site, site)
        elif fault == "pause_depot":
            # The write lock keeps the process from pausing inside a transaction, which would block its application.
            with self.applications[site].lock, self.fleet.open_database(site) as connection:
                connection.execute("BEGIN IMMEDIATE")
                os.killpg(self.fleet.servers[site].pid, signal.SIGSTOP)
            undo_action = (os.killpg, self.fleet.servers[site].pid, signal.SIGCONT)
        elif fault == "cut_depot":
            limit = self.random.choice([self.proxies[site].upload, self.proxies[site].download])
            limit.bytes_per_second = 0
            undo_action = (setattr, limit, "bytes_per_second", None)
        elif fault == "migrate":
            with self.applications["hq"].lock:
                self.publish_migration()
        elif fault == "pin":
            if site in self.pinned_laptops:
                self.run_command("unpin", site)
            else:
                self.run_command("pin", site, self.fleet.schema_version)
            self.pinned_laptops ^= {site}
        elif fault == "advance_days":
            with self.statement_lock:
                self.clocks.advance_time(self.random.choice([1, 3, 6]) * DAY_S)
        elif fault == "wrong_clock":
            self.boot_with_wrong_clock(site)
        else:
            self.replace_file(fault, site)
        if undo_action:
            duration_s = self.random.uniform(10, 40) if fault == "offline" else self.random.uniform(1, 12)
            self.undo_actions[site] = (time.monotonic() + duration_s, *undo_action)

    def undo_faults(self, deadline: float) -> None:
        for site, (undo_time, function, *arguments) in list(self.undo_actions.items()):
            if undo_time <= deadline:
                del self.undo_actions[site]
                self.record_event("fault_end", site=site)
                function(*arguments)

    def has_converged(self) -> bool:
        states = {site: application.record_read() for site, application in self.applications.items()}
        written_ids = {event["id"] for event in self.events if event["kind"] == "write"}
        return (
            written_ids <= {entry for ids in states["hq"]["ledger"].values() for entry in ids}
            and self.fleet.query_rows("hq", "SELECT uncorrected_edit_count FROM syncline_status") == [(0,)]
            and all(
                state["quarantined_edit_count"] == 0
                and {key: row for key, row in state["rows"].items() if not key.startswith("local_")}
                == {key: row for key, row in states["hq"]["rows"].items() if key.split("/")[1] in regions}
                for site, state in states.items()
                for regions in [[SHARED, *self.subscriptions.get(site, state["regions"])]]
            )
        )

    def record_final_state(self) -> None:
        for site in self.pinned_laptops:
            self.run_command("unpin", site)
        for site in self.watching_laptops:
            self.fleet.kill_server(site)
        deadline, converged_count = time.monotonic() + 60, 0
        while converged_count < 2 and time.monotonic() < deadline:
            exit_codes = [self.sync_laptop(site) for site in self.laptops]
            time.sleep(2)
            converged_count = converged_count + 1 if self.has_converged() and not any(exit_codes) else 0
        self.record_event("convergence", has_converged=converged_count == 2, subscriptions=self.subscriptions)
        for site, application in self.applications.items():
            application.record_read("final")
            options = ["--json", "--limit", 10000]
            lists = {
                command: json.loads(self.fleet.run_command(command, site, *options).stdout)
                for command in ("conflicts", "quarantine", "review")
            }
            lists["search"] = json.loads(
                self.fleet.run_command("conflicts", "hq", "--site", site.replace("hq", "headquarters"), *options).stdout
            )
            paths = [path for path in (self.fleet.root / site).rglob("*") if path.is_file() and site in self.laptops]
            self.record_event(
                "lists",
                site=site,
                **lists,
                status=self.fleet.get_status(site),
                differences=application.execute_sql("SELECT count(*) AS count FROM syncline_differences")[0]["count"],
                disclosing_files=[path.name for path in paths if SECRET_REGION.encode() in path.read_bytes()],
            )

    def run_load(self) -> None:
        self.start_fleet()
        threads = [threading.Thread(target=client.run_requests, daemon=True) for client in self.applications.values()]
        threads += [
            threading.Thread(target=self.run_rounds, args=[site], daemon=True)
            for site in self.laptops
            if site not in self.watching_laptops
        ]
        for thread in threads:
            thread.start()
        deadline = time.monotonic() + self.options.seconds
        while time.monotonic() < deadline:
            time.sleep(self.random.uniform(0.5, 3))
            self.undo_faults(time.monotonic())
            self.inject_fault(self.random.choice(self.options.faults.split(",")))
        self.is_stopped = True
        self.undo_faults(float("inf"))
        for thread in threads:
            thread.join()
        self.record_final_state()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("--seconds", type=int, default=90)
    parser.add_argument("--depots", type=int, default=1, help="besides headquarters")
    parser.add_argument("--laptops", type=int, default=3, help="every second one runs `sync --watch`")
    parser.add_argument("--request-interval", type=float, default=0.5, help="mean seconds between a site's requests")
    parser.add_argument("--faults", default=",".join(FAULTS[:7]), help="repeat one to weight it: " + ", ".join(FAULTS))
    parser.add_argument("--migrations", default="add,drop,transform,count,copy")
    parser.add_argument("--retention-days", default="35")
    parser.add_argument("--record", type=Path, help="where to write the record, for check_partitions.py")
    parser.add_argument("--keep", action="store_true", help="keep the sites and their logs")
    options = parser.parse_args()
    if unknown_faults := set(options.faults.split(",")) - set(FAULTS):
        parser.error(f"unknown faults: {sorted(unknown_faults)}")
    return options


def run_checked_load(fleet: Fleet, options: argparse.Namespace) -> None:
    load = Load(fleet, options)
    try:
        load.run_load()
    finally:
        (fleet.root / "record.json").write_text(json.dumps(load.events))
        if options.record:
            shutil.copy(fleet.root / "record.json", options.record)
    if violations := check_record(load.events):
        raise PromiseViolation(str(violations))


if __name__ == "__main__":
    parsed_options = parse_options()
    run_scenario(lambda fleet, _: run_checked_load(fleet, parsed_options))
