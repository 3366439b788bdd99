#!/usr/bin/env python3
"""A1, S3: Prisma's default model `id Int @id @default(autoincrement())` can read a key that a replica assigns.

Prisma 6.19 fails with P2023 on a value above 32 bits in a column that is declared INTEGER. Its engine is a separate
download, so this script checks that range itself. The control inserts into the plain database that was adopted.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario

SCHEMA_SQL = 'CREATE TABLE "Job" ("id" INTEGER NOT NULL PRIMARY KEY AUTOINCREMENT, "title" TEXT NOT NULL);'


def create_job(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    with contextlib.closing(sqlite3.connect(fleet.root / ("base.db" if is_control else "ana/data.db"))) as connection:
        key = connection.execute("INSERT INTO Job(title) VALUES ('new')").lastrowid
    check_true(key < 2**31, f"{key=} does not fit the 32 bits of Prisma's Int")


run_scenario(create_job)
