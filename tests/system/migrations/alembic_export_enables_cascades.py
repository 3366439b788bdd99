#!/usr/bin/env python3
"""The documented Alembic export gives Alembic's result, or refuses the revision (releasing, A10, P12).

Trigger: a revision reseeds a lookup table to which jobs refer with ON DELETE CASCADE. Alembic runs it with foreign keys
off, and keeps the jobs. In the control, the exported file gets `PRAGMA foreign_keys = OFF`. It needs python3-alembic.
"""

import contextlib
import shutil
import sqlite3
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, MissingPrerequisite, SetupError, check_equal, run_scenario

EXAMPLE_DIRECTORY = Path("examples/work-orders-alembic")
PYTHON = "/usr/bin/python3"
FIRST_REVISION = """
from alembic import op
revision, down_revision = "a", None
def upgrade():
    op.execute("CREATE TABLE state(id INTEGER PRIMARY KEY, name TEXT)")
    op.execute("CREATE TABLE job(id INTEGER PRIMARY KEY, state_id INTEGER REFERENCES state(id) ON DELETE CASCADE)")
    op.execute("INSERT INTO state VALUES (1, 'open')")
"""
SECOND_REVISION = """
import sqlalchemy as sa
from alembic import op
revision, down_revision = "b", "a"
def upgrade():
    state = sa.table("state", sa.column("id"), sa.column("name"))
    op.execute(state.delete())
    op.bulk_insert(state, [{"id": 1, "name": "Open"}, {"id": 2, "name": "Done"}])
"""
ROWS_SQL = "INSERT INTO job VALUES (1, 1), (2, 1);"
QUERY = "SELECT * FROM job ORDER BY id"


def run_alembic(project: Path, revision: str) -> None:
    subprocess.run([PYTHON, "-m", "alembic", "upgrade", revision], cwd=project, capture_output=True, check=True)


def get_alembic_rows(project: Path) -> list[tuple[object, ...]]:
    run_alembic(project, "a")
    with contextlib.closing(sqlite3.connect(project / "scratch.db", isolation_level=None)) as connection:
        connection.execute(ROWS_SQL)
        run_alembic(project, "b")
        return connection.execute(QUERY).fetchall()


def publish_exported_revision(fleet: Fleet, is_control: bool) -> None:
    if subprocess.run([PYTHON, "-c", "import alembic"]).returncode != 0:
        raise MissingPrerequisite("install Debian's python3-alembic")
    project = fleet.root / "project"
    shutil.copytree(EXAMPLE_DIRECTORY, project, ignore=shutil.ignore_patterns("versions"))
    (project / "revisions/versions").mkdir()
    (project / "revisions/versions/a.py").write_text(FIRST_REVISION)
    (project / "revisions/versions/b.py").write_text(SECOND_REVISION)
    migrations = fleet.root / "migrations"
    result = subprocess.run([PYTHON, "export_revisions.py", migrations], cwd=project, capture_output=True, text=True)
    if result.returncode != 0:
        if is_control or not result.stderr.startswith("error:"):
            raise SetupError(f"export_revisions.py: {result.stderr}")
        return

    fleet.start_headquarters((migrations / "V1__a.sql").read_text() + ROWS_SQL)
    (migrations / "V1__a.sql").unlink()
    fleet.add_devices("ana")
    exported_sql = (migrations / "V2__b.sql").read_text()
    if is_control:
        (migrations / "V2__b.sql").write_text("PRAGMA foreign_keys = OFF;" + exported_sql)
    fleet.run_command("migrate", "hq", migrations, "--yes")
    fleet.sync_all()
    check_equal(fleet.query_rows("ana", QUERY), get_alembic_rows(project), f"the jobs after {exported_sql}")


run_scenario(publish_exported_revision)
