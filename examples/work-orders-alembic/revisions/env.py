"""Runs Alembic on a plain SQLite file, and refuses a replica."""

import sqlalchemy
from alembic import context, util

from models import metadata


def run_migrations(connection: sqlalchemy.engine.Connection) -> None:
    with connection.begin():
        if any(name.startswith("_syncline_") for name in sqlalchemy.inspect(connection).get_table_names()):
            raise util.CommandError(
                f"{connection.engine.url.database} is a Syncline replica; "
                "run export_revisions.py, and publish its files with `syncline migrate`"
            )
        context.configure(connection=connection, target_metadata=metadata, render_as_batch=True)
        context.run_migrations()


engine = context.config.attributes.get("engine") or sqlalchemy.create_engine(
    context.config.get_main_option("sqlalchemy.url")
)
with engine.connect() as connection:
    run_migrations(connection)
