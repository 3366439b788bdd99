"""The application's schema after the last revision."""

from sqlalchemy import Column, ForeignKey, Integer, MetaData, Table, Text

metadata = MetaData(naming_convention={"fk": "fk_%(table_name)s_%(column_0_name)s"})

state = Table(
    "state",
    metadata,
    Column("id", Integer, primary_key=True),
    Column("name", Text, nullable=False, unique=True),
)

work_order = Table(
    "work_order",
    metadata,
    Column("id", Integer, primary_key=True),
    Column("summary", Text, nullable=False),
    Column("minutes", Integer, nullable=False, server_default="0"),
    Column("state_id", ForeignKey("state.id")),
)
