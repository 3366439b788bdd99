#!/usr/bin/env python3
"""The Alembic example publishes its revisions, and edits made offline on the first version go through all of them."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, MissingPrerequisite, check_equal, check_true, run_scenario
from support.migrations import wait_for_corrections

EXAMPLE_DIRECTORY = Path(__file__).resolve().parents[3] / "examples/work-orders-alembic"
PYTHON = os.getenv("ALEMBIC_PYTHON", "/usr/bin/python3")
QUERY = "SELECT summary, minutes, name FROM work_order JOIN state ON state.id = state_id ORDER BY summary"
ROW_LOOP_REVISION = """
import sqlalchemy as sa
from alembic import op
revision, down_revision = "0005", "0004"
def upgrade():
    for (key,) in op.get_bind().execute(sa.text("SELECT id FROM work_order")):
        op.execute(f"UPDATE work_order SET minutes = 0 WHERE id = {key}")
"""


def run_python(project: Path, *arguments: object, expected_error: str = "") -> None:
    result = subprocess.run([PYTHON, *arguments], cwd=project, capture_output=True, text=True)
    check_true(
        bool(result.returncode) == bool(expected_error) and expected_error in result.stdout + result.stderr, str(result)
    )


def check_autogenerate_finds_no_change(project: Path) -> None:
    run_python(project, "-m", "alembic", "upgrade", "head")
    run_python(project, "-m", "alembic", "revision", "--autogenerate", "--rev-id", "0005", "-m", "next")
    revision = (project / "revisions/versions/0005_next.py").read_text()
    check_true("op." not in revision, f"the models differ from the revisions: {revision}")


def publish_revisions(fleet: Fleet, is_control: bool) -> None:
    if subprocess.run([PYTHON, "-c", "import alembic"], capture_output=True).returncode:
        raise MissingPrerequisite("install Debian's alembic")
    project = shutil.copytree(EXAMPLE_DIRECTORY, fleet.root / "project")
    run_python(project, "export_revisions.py", "migrations")
    first_file, *later_files = sorted((project / "migrations").iterdir())
    fleet.run_command("init", "hq")
    fleet.publish_migration(first_file.read_text())
    fleet.start_server("hq")
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", "INSERT INTO work_order(title, hours) VALUES ('Replace pump', 0.5)")
    fleet.sync_device("laptop")
    fleet.execute_sql(
        "laptop",
        "UPDATE work_order SET state = 'done', hours = 1.25; INSERT INTO work_order(title) VALUES ('Fit valve')",
    )
    if is_control:
        fleet.sync_device("laptop")
    for file in later_files:
        fleet.publish_migration(file.read_text())
    fleet.sync_device("laptop")
    wait_for_corrections(fleet, "laptop")
    fleet.sync_device("laptop")
    for site in "hq", "laptop":
        check_equal(fleet.query_rows(site, QUERY), [("Fit valve", 0, "open"), ("Replace pump", 75, "done")], site)
    fleet.check_all_devices("SELECT name FROM state WHERE id = 3", [("can't access?",)])

    check_autogenerate_finds_no_change(project)
    (project / "revisions/versions/0005_next.py").write_text(ROW_LOOP_REVISION)
    run_python(project, "export_revisions.py", "migrations", expected_error="reads rows into Python")
    config_file = project / "alembic.ini"
    config_file.write_text(config_file.read_text().replace("scratch.db", "../laptop/data.db"))
    run_python(project, "-m", "alembic", "upgrade", "head", expected_error="is a Syncline replica")
    fleet.check_all_devices("SELECT name FROM sqlite_schema WHERE name LIKE '%alembic%'", [])


run_scenario(publish_revisions)
