"""Convert hours to minutes"""

import sqlalchemy as sa
from alembic import op

revision = "0003"
down_revision = "0002"


def upgrade() -> None:
    op.add_column("work_order", sa.Column("minutes", sa.Integer(), nullable=False, server_default="0"))
    op.execute("UPDATE work_order SET minutes = CAST(round(coalesce(hours, 0) * 60) AS INTEGER)")
    with op.batch_alter_table("work_order") as batch:
        batch.drop_column("hours")
