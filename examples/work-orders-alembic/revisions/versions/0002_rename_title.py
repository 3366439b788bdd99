"""Rename title"""

import sqlalchemy as sa
from alembic import op

revision = "0002"
down_revision = "0001"


def upgrade() -> None:
    with op.batch_alter_table("work_order") as batch:
        batch.alter_column("title", new_column_name="summary", existing_type=sa.Text())
