#!/usr/bin/env python3
"""A10, U5: the Alembic example exports a new revision after a published one that only prints `rowcount`.

Trigger: the first revision, whose file exists, prints its UPDATE's `rowcount`. In the control it prints a constant.
It needs Debian's python3-alembic.
"""

import shutil
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, MissingPrerequisite, check_true, run_scenario

PYTHON = "/usr/bin/python3"
PUBLISHED_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)\n;\nUPDATE job SET state = 'new'\n;\n"
FIRST_REVISION = """
from alembic import op
revision, down_revision = "a", None
def upgrade():
    op.execute("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)")
    result = op.get_bind().exec_driver_sql("UPDATE job SET state = 'new'")
    print("updated", %s)
"""
SECOND_REVISION = """
from alembic import op
revision, down_revision = "b", "a"
def upgrade():
    op.execute("ALTER TABLE job ADD note TEXT")
"""


def export_next_revision(fleet: Fleet, is_control: bool) -> None:
    if subprocess.run([PYTHON, "-c", "import alembic"]).returncode != 0:
        raise MissingPrerequisite("install Debian's python3-alembic")
    project = fleet.root / "project"
    shutil.copytree("examples/work-orders-alembic", project, ignore=shutil.ignore_patterns("versions"))
    (project / "revisions/versions").mkdir()
    (project / "revisions/versions/a.py").write_text(FIRST_REVISION % ("'all'" if is_control else "result.rowcount"))
    (project / "revisions/versions/b.py").write_text(SECOND_REVISION)
    migrations = fleet.root / "migrations"
    (migrations / "V1__a.sql").write_text(PUBLISHED_SQL)
    result = subprocess.run([PYTHON, "export_revisions.py", migrations], cwd=project, capture_output=True, text=True)
    check_true((migrations / "V2__b.sql").exists(), f"V2__b.sql is missing, with stderr={result.stderr[-300:]!r}")


run_scenario(export_next_revision)
