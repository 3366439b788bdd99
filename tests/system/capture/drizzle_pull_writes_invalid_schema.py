#!/usr/bin/env python3
"""`drizzle-kit pull` reads a replica's schema (application guide, "Node"; A1).

Trigger: the command runs on a replica's data.db. The control runs it on the plain database that was adopted.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, MissingPrerequisite, SetupError, check_equal, run_scenario

PACKAGES = ["drizzle-kit@0.31.11", "drizzle-orm@0", "better-sqlite3@12"]
SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, title TEXT);
CREATE TABLE job_tag(job_id INTEGER NOT NULL, tag TEXT NOT NULL, PRIMARY KEY(job_id, tag));
"""
PARSER_SOURCE = """
const esbuild = require(require.resolve('esbuild', {paths: ['node_modules/drizzle-kit']}));
try {
  esbuild.transformSync(require('fs').readFileSync('output/schema.ts', 'utf8'), {loader: 'ts'});
  console.log('valid');
} catch (error) {
  console.log(error.errors[0].text, 'in', error.errors[0].location.lineText);
}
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


def pull_schema(fleet: Fleet, is_control: bool) -> None:
    project = prepare_project(fleet)
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    path = fleet.root / ("base.db" if is_control else "ana/data.db")
    run_program(project, "node_modules/.bin/drizzle-kit", "pull", "--dialect=sqlite", f"--url={path}", "--out=output")
    table_count = (project / "output/schema.ts").read_text().count("sqliteTable(")
    check_equal(run_program(project, "node", "-e", PARSER_SOURCE), "valid", f"schema.ts with {table_count} tables")


run_scenario(pull_schema)
