"""Add state table"""

import sqlalchemy as sa
from alembic import op

revision = "0004"
down_revision = "0003"


def upgrade() -> None:
    state = op.create_table(
        "state",
        sa.Column("id", sa.Integer(), primary_key=True),
        sa.Column("name", sa.Text(), nullable=False, unique=True),
    )
    op.bulk_insert(state, [{"id": 1, "name": "open"}, {"id": 2, "name": "done"}, {"id": 3, "name": "can't access?"}])
    with op.batch_alter_table("work_order") as batch:
        batch.add_column(sa.Column("state_id", sa.Integer()))
        batch.create_foreign_key("fk_work_order_state_id", "state", ["state_id"], ["id"])
    op.execute("UPDATE work_order SET state_id = (SELECT id FROM state WHERE name = work_order.state)")
    with op.batch_alter_table("work_order") as batch:
        batch.drop_column("state")
