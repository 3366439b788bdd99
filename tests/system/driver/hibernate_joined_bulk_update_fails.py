#!/usr/bin/env python3
"""application-guide.md, Spring Boot: Hibernate with the documented settings runs a bulk UPDATE of a JOINED hierarchy.

The control runs the same program on the adopted database. Hibernate 6 comes from the local Maven repository.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, MissingPrerequisite, check_equal, get_class_path, run_scenario

PROGRAM_FILE = Path(__file__).resolve().parents[1] / "support/programs/UpdateJoinedEntities.java"
LIBRARY_PATTERNS = [
    "org/hibernate/orm/hibernate-core/6.*",
    "org/hibernate/orm/hibernate-community-dialects/6.*",
    "org/hibernate/common/hibernate-commons-annotations/7.*",
    "jakarta/persistence/jakarta.persistence-api/3.1.*",
    "jakarta/transaction/jakarta.transaction-api/*",
    "jakarta/xml/bind/jakarta.xml.bind-api/4.*",
    "jakarta/inject/jakarta.inject-api/*",
    "org/jboss/logging/jboss-logging/3.*",
    "io/smallrye/jandex/*",
    "com/fasterxml/classmate/*",
    "net/bytebuddy/byte-buddy/*",
    "org/antlr/antlr4-runtime/4.13.*",
]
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
    command = ["java", "-cp", class_path, PROGRAM_FILE.stem, url]
    output = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, check=True).stdout
    check_equal(output.splitlines()[-1], "row_count=1", "the result of the UPDATE")


run_scenario(update_joined_entities)
