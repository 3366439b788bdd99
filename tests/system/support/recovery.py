"""Shared steps of the reproductions in this directory."""

import shutil
import subprocess
from pathlib import Path

from fleet import HEADQUARTERS, Fleet, check_true, get_class_path, get_skewed_environment

JOB_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, price INTEGER);
INSERT INTO job VALUES (1, 'new', 10), (2, 'new', 20);
"""
LINE_SQL = """
CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job(id) ON DELETE CASCADE);
INSERT INTO line VALUES (1, 1), (2, 2);
"""
REBUILD_SQL = """
PRAGMA foreign_keys = ON; PRAGMA legacy_alter_table = ON;
BEGIN;
CREATE TABLE new_job(id INTEGER PRIMARY KEY, state TEXT, price INTEGER);
INSERT INTO new_job SELECT * FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
COMMIT;
"""
RESTOCK_SQL = """
CREATE TABLE stock(id INTEGER PRIMARY KEY, quantity INTEGER);
INSERT INTO stock VALUES (1, 100);
CREATE TRIGGER restock AFTER DELETE ON line BEGIN UPDATE stock SET quantity = quantity + 5; END;
"""


def check_cascade_increment(fleet: Fleet, is_control: bool, write_sql: str, expected_quantity: int) -> None:
    """Run `write_sql` after a cascade whose trigger increments stock.quantity, or in the control before it."""
    fleet.start_headquarters(JOB_SQL + LINE_SQL + RESTOCK_SQL)
    fleet.add_devices("a", "b")
    for sql in (write_sql, REBUILD_SQL) if is_control else (REBUILD_SQL, write_sql):
        fleet.execute_sql("a", sql)
    result = fleet.run_command("repair", "a", expected_code=None)
    fleet.sync_all()
    fleet.check_all_devices("SELECT id FROM line", [(1,), (2,)])
    if result.returncode == 0 or "stock" not in result.stdout + result.stderr:
        fleet.check_all_devices("SELECT quantity FROM stock", [(expected_quantity,)])


def drop_capture_triggers(fleet: Fleet, site: str, table_name: str) -> None:
    """Drop every trigger of `table_name`, as a database browser does when it rebuilds the table."""
    for (name,) in fleet.query_rows(
        site, f"SELECT name FROM sqlite_schema WHERE type = 'trigger' AND tbl_name = '{table_name}'"
    ):
        fleet.execute_sql(site, f'DROP TRIGGER "{name}"')


def corrupt_table(fleet: Fleet, site: str, table_name: str) -> None:
    """Overwrite the page type of the root page of `table_name`."""
    with fleet.open_database(site) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        (page_size,) = connection.execute("PRAGMA page_size").fetchone()
        (root_page,) = connection.execute("SELECT rootpage FROM sqlite_schema WHERE name = ?", (table_name,)).fetchone()
    with open(fleet.root / site / "data.db", "r+b") as database_file:
        database_file.seek((root_page - 1) * page_size)
        database_file.write(b"\xff")


def stop_server(fleet: Fleet, site: str) -> None:
    """Stop the server of `site` with SIGTERM."""
    process = fleet.servers.pop(site)
    process.terminate()
    process.wait()


def advance_clocks(fleet: Fleet, offset: str) -> None:
    """Restart headquarters, and run it and all later commands with the wall clock shifted by `offset`."""
    stop_server(fleet, HEADQUARTERS)
    fleet.environment = get_skewed_environment(offset)
    fleet.start_server(HEADQUARTERS)


def try_sync_all(fleet: Fleet) -> None:
    """Sync each device twice, whatever the exit codes."""
    for site in fleet.devices * 2:
        fleet.run_command("sync", site, expected_code=None)


def run_repair(fleet: Fleet, site: str, expected_reason: str) -> subprocess.CompletedProcess[str]:
    """Run `repair`, which must succeed, or exit with 1 and print `expected_reason`."""
    result = fleet.run_command("repair", site, expected_code=None)
    output = " ".join((result.stdout + result.stderr).split())
    check_true(
        result.returncode == 0 or (result.returncode == 1 and expected_reason in output),
        f"repair has exit_code={result.returncode} without {expected_reason=}: {output}",
    )
    return result


def run_sql_file(fleet: Fleet, site: str, script_file: Path) -> subprocess.CompletedProcess[str]:
    """Run `syncline sql SITE < script_file`."""
    with open(script_file) as script:
        return subprocess.run([fleet.launcher, "sql", fleet.root / site], stdin=script, capture_output=True, text=True)


def start_driver_client(
    fleet: Fleet, site: str, launcher: Path, environment: dict[str, str] | None = None
) -> subprocess.Popen[str]:
    """Start SqlClient on `site`, with the JDBC driver of the checkout that has `launcher`."""
    with open(fleet.root / "client.log", "ab") as log_file:
        return subprocess.Popen(
            [
                "java",
                "-cp",
                get_class_path(launcher),
                Path(__file__).resolve().parents[1] / "support/programs/SqlClient.java",
                fleet.root / site,
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=log_file,
            text=True,
            bufsize=1,
            env=environment,
        )


def restore_second_backup(fleet: Fleet, is_control: bool, is_repaired_first: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("laptop", "reader")
    backup_file = fleet.root / "laptop.backup"
    if not is_control:
        fleet.execute_sql("laptop", "ALTER TABLE job ADD extra")
    fleet.run_command("backup", "laptop", backup_file)
    fleet.execute_sql("laptop", "UPDATE job SET state = 'done' WHERE id = 1")
    fleet.run_command("restore", "laptop", backup_file)
    if is_repaired_first:
        fleet.run_command("repair", "laptop")
    fleet.run_command("backup", "laptop", backup_file)
    shutil.rmtree(fleet.root / "laptop")
    fleet.run_command("restore", "laptop", backup_file)
    if not is_repaired_first:
        fleet.run_command("repair", "laptop")
    fleet.sync_all()
    fleet.check_all_devices("SELECT state FROM job WHERE id = 1", [("done",)])
