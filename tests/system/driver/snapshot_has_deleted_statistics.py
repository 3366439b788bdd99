#!/usr/bin/env python3
"""SEC-2: a snapshot holds no data that was deleted before adoption, also if the adopted file was analyzed.

The application's SQLite has STAT4, like better-sqlite3 and sqlite-jdbc. The control omits ANALYZE.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, get_class_path, run_scenario

JAVA_SOURCE = """
class RunScript {
  public static void main(String[] arguments) throws Exception {
    try (var connection = new org.sqlite.JDBC().connect("jdbc:sqlite:" + arguments[0], new java.util.Properties())) {
      connection.createStatement().executeUpdate(arguments[1]);
    }
  }
}"""


def adopt_analyzed_database(fleet: Fleet, is_control: bool) -> None:
    base_database, source_file = fleet.root / "base.db", fleet.root / "RunScript.java"
    source_file.write_text(JAVA_SOURCE)
    subprocess.run(
        [
            "java",
            "-cp",
            get_class_path(fleet.launcher),
            source_file,
            base_database,
            f"""
        CREATE TABLE customer(id INTEGER PRIMARY KEY, email TEXT);
        CREATE INDEX customer_email ON customer(email);
        WITH RECURSIVE counter(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM counter WHERE id < 2000)
        INSERT INTO customer SELECT id, iif(id % 2, 'erased-', 'kept-') || id || '@example.com' FROM counter;
        {"" if is_control else "ANALYZE;"}
        DELETE FROM customer WHERE email LIKE 'erased-%';""",
        ],
        check=True,
    )
    fleet.start_headquarters(base_database=base_database)
    fleet.add_devices("a")
    check_equal(
        (fleet.root / "a/data.db").read_bytes().count(b"erased-"), 0, "deleted addresses in the data.db of a new laptop"
    )


run_scenario(adopt_analyzed_database)
