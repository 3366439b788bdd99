#!/usr/bin/env python3
"""The PostgreSQL example keeps its mirror current, and bills each finished work order once with all its minutes.

Trigger: kills of the example, its reader, PostgreSQL and headquarters, a migration, and a restore of headquarters
to a backup in which the finished orders are open.
"""

import os
import pwd
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, MissingPrerequisite, check_equal, check_true, run_scenario, wait_until
from support.feeds import run_feed_command
from support.restores import restore_without_log
from support.sync_processes import format_series

EXAMPLES = Path(__file__).resolve().parents[3] / "examples"
ORDERS_PER_STEP = 300

# Logs the number of finished orders in the mirror at each commit.
REGRESSION_SQL = """
CREATE TABLE feed_cursor(feed text PRIMARY KEY, cursor text NOT NULL);
CREATE TABLE done_count(id serial, done_count bigint);
CREATE FUNCTION log_done_count() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO done_count(done_count) SELECT count(*) FROM mirror.work_order WHERE state = 'done'; RETURN NULL; END $$;
CREATE TRIGGER log_done_count AFTER INSERT OR UPDATE ON feed_cursor FOR EACH ROW EXECUTE FUNCTION log_done_count();
"""


class Server:
    """A PostgreSQL server in `directory`, which listens only on a Unix socket there."""

    def __init__(self, directory: Path) -> None:
        programs = sorted(Path("/usr/lib/postgresql").glob("*/bin"))
        if not programs:
            raise MissingPrerequisite("PostgreSQL is not installed")
        self.programs, self.directory = programs[-1], directory
        self.url = f"postgresql://postgres@/postgres?host={directory}"
        self.user = "postgres" if os.geteuid() == 0 else None  # The server refuses to run as root.
        if self.user:
            os.chown(directory, pwd.getpwnam(self.user).pw_uid, -1)
        self.run_program("initdb", "--no-sync", "--auth=trust", "--username=postgres", "--encoding=UTF8")
        self.start_server()

    def run_program(self, name: str, *arguments: str) -> None:
        command = [self.programs / name, "-D", self.directory / "data", *arguments]
        subprocess.run(command, user=self.user, cwd=self.directory, stdout=subprocess.DEVNULL, check=True)

    def start_server(self) -> None:
        options = f"-c listen_addresses= -c unix_socket_directories={self.directory}"
        self.run_program("pg_ctl", "start", "-o", options, "-l", str(self.directory / "log"))

    def abort_server(self) -> None:
        self.run_program("pg_ctl", "stop", "--mode=immediate")

    def query_lines(self, sql: str) -> list[str]:
        result = subprocess.run([self.programs / "psql", self.url, "-Atc", sql], capture_output=True, text=True)
        return result.stdout.splitlines()


class Supervisor:
    """Starts the example again whenever it ends."""

    def __init__(self, fleet: Fleet, server: Server) -> None:
        self.command = [EXAMPLES / "billing-postgresql/billing.py", fleet.root / HEADQUARTERS, server.url]
        self.environment = os.environ | {"SYNCLINE": str(fleet.launcher)}
        self.is_stopped = threading.Event()
        self.start_process()
        self.thread = threading.Thread(target=self.restart_process)
        self.thread.start()

    def start_process(self) -> None:
        self.process = subprocess.Popen(self.command, env=self.environment, start_new_session=True)

    def restart_process(self) -> None:
        while not self.is_stopped.wait(0.2):
            if self.process.poll() is not None:
                self.kill_processes()
                self.start_process()

    def kill_processes(self) -> None:
        try:
            os.killpg(self.process.pid, signal.SIGKILL)
        except ProcessLookupError:
            pass

    def kill_reader(self) -> None:
        for process_id in Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text().split():
            os.kill(int(process_id), signal.SIGKILL)

    def stop_process(self) -> None:
        self.is_stopped.set()
        self.thread.join()
        self.kill_processes()
        self.process.wait()


def finish_orders(fleet: Fleet, step_index: int) -> None:
    condition = f"(id - 1) / {ORDERS_PER_STEP} = {step_index}"
    fleet.execute_sql(
        "van",
        f"""BEGIN; UPDATE work_order SET state = 'done' WHERE {condition};
        INSERT INTO time_entry(work_order_id, minutes) SELECT id, id FROM work_order WHERE {condition}; COMMIT""",
    )
    fleet.sync_device("van")


def check_billing(fleet: Fleet, server: Server, is_control: bool) -> None:
    schema_sql = (EXAMPLES / "migrations/V1__work_orders.sql").read_text()
    order_count = 8 * ORDERS_PER_STEP
    orders_sql = format_series(order_count + 1) + "INSERT INTO work_order SELECT value, 'job', 'open' FROM series"
    fleet.start_headquarters(schema_sql + orders_sql)
    fleet.add_depot("north")
    fleet.add_devices("van")
    run_feed_command(fleet, "create", HEADQUARTERS, "billing")
    fleet.run_command("backup", HEADQUARTERS, fleet.root / "hq.backup")
    server.query_lines(REGRESSION_SQL)
    supervisor = Supervisor(fleet, server)

    def wait_for_invoices(count: int) -> None:
        wait_until(lambda: server.query_lines("SELECT count(*) FROM invoice") == [str(count)], f"{count} invoices", 180)

    def restart_postgresql() -> None:
        server.abort_server()
        server.start_server()

    def restart_headquarters() -> None:
        fleet.kill_server(HEADQUARTERS)
        fleet.start_server(HEADQUARTERS)

    try:
        faults = [supervisor.kill_processes, supervisor.kill_reader, restart_postgresql, restart_headquarters]
        for step_index in range(6):
            wait_for_invoices(step_index * ORDERS_PER_STEP)
            finish_orders(fleet, step_index)
            if not is_control:
                time.sleep(random.Random(step_index).random() / 10)
                faults[step_index % len(faults)]()
        wait_for_invoices(6 * ORDERS_PER_STEP)
        if not is_control:
            fleet.publish_migration("ALTER TABLE work_order ADD COLUMN priority INTEGER DEFAULT 3;")
            fleet.sync_device("van", "north")
            supervisor.stop_process()
            fleet.kill_server(HEADQUARTERS)
            fleet.kill_server("north")
            restore_without_log(fleet, HEADQUARTERS, fleet.root / "hq.backup")
            fleet.start_server(HEADQUARTERS)
            supervisor = Supervisor(fleet, server)
            error = run_feed_command(fleet, "read", HEADQUARTERS, "billing", expected_code=1).stderr
            check_true("has not caught up" in error, f"the error of an isolated, restored headquarters: {error}")
            fleet.start_server("north")
        finish_orders(fleet, 6)
        finish_orders(fleet, 7)
        wait_for_invoices(order_count)
    finally:
        supervisor.stop_process()
    check_equal(
        server.query_lines("SELECT count(*) FROM invoice WHERE minutes = work_order_id"), [str(order_count)], "invoices"
    )
    done_counts = [int(line) for line in server.query_lines("SELECT done_count FROM done_count ORDER BY id")]
    check_true(done_counts == sorted(done_counts) != [], f"the mirror shows no finished order as open: {done_counts}")
    for table in ("work_order", "time_entry"):
        rows = fleet.query_rows(HEADQUARTERS, f"SELECT * FROM {table} ORDER BY id")
        expected = ["|".join(map(str, row)) for row in rows]
        check_true(server.query_lines(f"SELECT * FROM mirror.{table} ORDER BY id") == expected, f"mirror of {table}")


def check_scenario(fleet: Fleet, is_control: bool) -> None:
    directory = Path(tempfile.mkdtemp(prefix="postgresql-", dir="/tmp"))  # A socket's path must be short.
    try:
        server = Server(directory)
        try:
            check_billing(fleet, server, is_control)
        finally:
            server.abort_server()
    finally:
        shutil.rmtree(directory)


run_scenario(check_scenario)
