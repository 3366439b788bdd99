#!/usr/bin/env python3
"""application-guide.md, Spring Boot: Hibernate with the documented settings runs a bulk UPDATE of a JOINED hierarchy.

The control runs the same program on the adopted database. Hibernate comes from the local Maven repository,
which has it once `syncline-driver` is built.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, MissingPrerequisite, check_equal, check_open_promise, get_class_path, run_scenario

PROGRAM_FILE = Path(__file__).resolve().parents[1] / "support/programs/UpdateJoinedEntities.java"
LIBRARY_PATTERNS = [
    "org/hibernate/orm/hibernate-core/7.*",
    "org/hibernate/orm/hibernate-community-dialects/7.*",
    "org/hibernate/models/hibernate-models/1.*",
    "jakarta/persistence/jakarta.persistence-api/3.2.*",
    "jakarta/transaction/jakarta.transaction-api/2.*",
    "jakarta/xml/bind/jakarta.xml.bind-api/4.*",
    "jakarta/inject/jakarta.inject-api/2.*",
    "org/jboss/logging/jboss-logging/3.6.*",
    "net/bytebuddy/byte-buddy/1.18.*",
    "org/antlr/antlr4-runtime/4.13.*",
]
INLINE_OPTION = (
    "-Dhibernate.query.mutation_strategy=org.hibernate.query.sqm.mutation.internal.inline.InlineMutationStrategy"
)
SCHEMA_SQL = """
CREATE TABLE asset(id INTEGER PRIMARY KEY, state TEXT);
CREATE TABLE pump(id INTEGER PRIMARY KEY REFERENCES asset, pressure INTEGER);
INSERT INTO asset VALUES (1, 'new');
INSERT INTO pump VALUES (1, 2);
"""


def find_library(pattern: str) -> str:
    if not (files := sorted((Path.home() / ".m2/repository").glob(f"{pattern}/*[0-9l].jar"))):
        raise MissingPrerequisite(f"the local Maven repository lacks {pattern=}")
    return str(files[-1])


def update_joined_entities(fleet: Fleet, is_control: bool) -> None:
    class_path = os.pathsep.join([get_class_path(), *map(find_library, LIBRARY_PATTERNS), str(fleet.root)])
    subprocess.run(["javac", "-proc:none", "-cp", class_path, "-d", fleet.root, PROGRAM_FILE], check=True)
    fleet.start_headquarters(SCHEMA_SQL)
    url = f"jdbc:sqlite:{fleet.root / 'base.db'}" if is_control else f"jdbc:syncline:{fleet.root / 'hq'}"

    def run_update(*options: str) -> str:
        command = ["java", *options, "-cp", class_path, PROGRAM_FILE.stem, url]
        return subprocess.check_output(command, stderr=subprocess.DEVNULL, text=True).splitlines()[-1]

    check_equal(run_update(INLINE_OPTION), "row_count=1", "the result of the UPDATE with the inline strategy")
    result = run_update()
    check_open_promise(result == "row_count=1", f"the UPDATE with the default strategy has {result=}")


run_scenario(update_joined_entities)
