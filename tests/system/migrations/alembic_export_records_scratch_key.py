#!/usr/bin/env python3
"""The documented Alembic export gives Alembic's result, or refuses the revision (releasing, A10, P12).

Trigger: a revision inserts a customer and uses `inserted_primary_key`, which is 1 in the export's empty database.
In the control, the revision finds the new key with a subquery. It needs Debian's python3-alembic.
"""

import shutil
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
    op.execute("CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT)")
    op.execute("CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INTEGER REFERENCES customer(id))")
"""
SECOND_REVISION = """
import sqlalchemy as sa
from alembic import op
revision, down_revision = "b", "a"
def upgrade():
    customer = sa.Table("customer", sa.MetaData(), sa.Column("id", sa.Integer, primary_key=True), sa.Column("name"))
    job = sa.table("job", sa.column("customer_id"))
    result = op.get_bind().execute(customer.insert().values(name="Walk-in"))
    op.execute(job.update().where(job.c.customer_id.is_(None)).values(customer_id=%s))
"""
SUBQUERY_SOURCE = "sa.select(customer.c.id).where(customer.c.name == 'Walk-in').scalar_subquery()"
ROWS_SQL = "INSERT INTO customer VALUES (1, 'Acme'); INSERT INTO job VALUES (1, 1), (2, NULL);"
QUERY = "SELECT job.id, name FROM job JOIN customer ON customer.id = customer_id ORDER BY job.id"


def publish_exported_revision(fleet: Fleet, is_control: bool) -> None:
    if subprocess.run([PYTHON, "-c", "import alembic"]).returncode != 0:
        raise MissingPrerequisite("install Debian's python3-alembic")
    project = fleet.root / "project"
    shutil.copytree(EXAMPLE_DIRECTORY, project, ignore=shutil.ignore_patterns("versions"))
    (project / "revisions/versions").mkdir()
    (project / "revisions/versions/a.py").write_text(FIRST_REVISION)
    key_source = SUBQUERY_SOURCE if is_control else "result.inserted_primary_key[0]"
    (project / "revisions/versions/b.py").write_text(SECOND_REVISION % key_source)
    migrations = fleet.root / "migrations"
    result = subprocess.run([PYTHON, "export_revisions.py", migrations], cwd=project, capture_output=True, text=True)
    if result.returncode != 0:
        if is_control or not result.stderr.startswith("error:"):
            raise SetupError(f"export_revisions.py: {result.stderr}")
        return

    fleet.start_headquarters((migrations / "V1__a.sql").read_text() + ROWS_SQL)
    (migrations / "V1__a.sql").unlink()
    fleet.add_devices("ana")
    fleet.run_command("migrate", "hq", migrations, "--yes")
    fleet.sync_all()
    exported_sql = (migrations / "V2__b.sql").read_text()
    check_equal(fleet.query_rows("ana", QUERY), [(1, "Acme"), (2, "Walk-in")], f"the jobs after {exported_sql}")


run_scenario(publish_exported_revision)
