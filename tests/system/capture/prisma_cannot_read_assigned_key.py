#!/usr/bin/env python3
"""Any SQLite client can edit a replica, and sees its own writes (A1, B4, S3).

Trigger: Prisma 6 with its default `id Int @id @default(autoincrement())`. Its engine reads a column that is declared
INTEGER as 32 bits, also for a BigInt field. The control runs the same program on the plain database that was adopted.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, MissingPrerequisite, SetupError, check_equal, run_scenario

PACKAGES = ["prisma@6.19.3", "@prisma/client@6.19.3"]
SCHEMA_SQL = """
CREATE TABLE "Job" ("id" INTEGER NOT NULL PRIMARY KEY AUTOINCREMENT, "title" TEXT NOT NULL);
INSERT INTO "Job" VALUES (1, 'old');
"""
PRISMA_SCHEMA = """
datasource db {
  provider = "sqlite"
  url = "file:%s"
}
generator client {
  provider = "prisma-client-js"
  output = "client"
}
model Job {
  id Int @id @default(autoincrement())
  title String
}
"""
CLIENT_SOURCE = """
const prisma = new (require('./client').PrismaClient)();
const describeError = error => error.code + ' ' + error.meta?.message;
(async () => {
  console.log(await prisma.job.create({data: {title: 'new'}}).then(job => job.title, describeError));
  console.log(await prisma.job.findMany().then(jobs => jobs.map(job => job.title).join(), describeError));
  await prisma.$disconnect();
})();
"""


def prepare_project(fleet: Fleet) -> Path:
    """Return a directory whose node_modules has PACKAGES, from NODE_MODULES_DIRECTORY or else from npm."""
    project = fleet.root / "project"
    project.mkdir()
    (project / "package.json").write_text("{}")
    if directory := os.getenv("NODE_MODULES_DIRECTORY"):
        (project / "node_modules").symlink_to(directory)
    elif not shutil.which("npm") or subprocess.run(["npm", "install", *PACKAGES], cwd=project).returncode != 0:
        raise MissingPrerequisite(f"npm cannot install {PACKAGES}; set NODE_MODULES_DIRECTORY")
    return project


def run_program(project: Path, *command: object) -> str:
    environment = os.environ | {"CHECKPOINT_DISABLE": "1"}
    result = subprocess.run(list(map(str, command)), cwd=project, env=environment, capture_output=True, text=True)
    if result.returncode != 0:
        raise SetupError(f"{command[0]}: exit {result.returncode}: {result.stderr[-600:]}")
    return result.stdout.strip()


def create_job(fleet: Fleet, is_control: bool) -> None:
    project = prepare_project(fleet)
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    database_path = fleet.root / ("base.db" if is_control else "ana/data.db")
    (project / "schema.prisma").write_text(PRISMA_SCHEMA % database_path)
    run_program(project, "node_modules/.bin/prisma", "generate")
    results = run_program(project, "node", "-e", CLIENT_SOURCE).splitlines()
    stored_rows = fleet.query_rows("ana", "SELECT * FROM Job")
    check_equal(results, ["new", "old,new"], f"create() and findMany(), with stored_rows={stored_rows}")


run_scenario(create_job)
