"""Generates the initial schema and a seeded list of migrations, with the column identities that the checker needs."""

import copy
import random
import sqlite3

from correction_load import generate_corrected_migration
from typed_load import TYPED_SCHEMA_SQL, generate_typed_migration, generate_typed_transforms

ITEM_COUNT = 240
TAG_COUNT = 80
GROUP_COUNT = 8
VERSION_ROW_COUNT = 3
GROUP_STRIDE = 1_000_000  # Row i of bulk group g has the key g * GROUP_STRIDE + i.
STEP_KINDS = [
    "add",
    "add",
    "rename",
    "swap",
    "drop",
    "overwrite",
    "overwrite",
    "move",
    "derive",
    "combine",
    "rebuild",
    "rebuild_transform",
    "rename_table",
    "text_key",
    "index",
    "headquarters_statement",
    "residual_rows",
]


def build_base_sql(group_row_count: int) -> str:
    def build_series(count: int) -> str:
        return f"WITH RECURSIVE s(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i + 1 < {count})"

    return f"""
        CREATE TABLE ledger(author TEXT, sequence INTEGER, PRIMARY KEY(author, sequence));
        CREATE TABLE marker(id INTEGER PRIMARY KEY, item_count INTEGER);
        CREATE TABLE version_row(id INTEGER PRIMARY KEY, latest_version INTEGER);
        INSERT INTO version_row VALUES (1, 1);
        CREATE TABLE item(id INTEGER PRIMARY KEY, a TEXT, b TEXT, c TEXT, d TEXT);
        CREATE TABLE tag(id TEXT COLLATE NOCASE PRIMARY KEY, a TEXT, b TEXT) WITHOUT ROWID;
        CREATE TABLE assigned(id INTEGER PRIMARY KEY, a TEXT, b TEXT, c TEXT);
        CREATE TABLE bulk(id INTEGER PRIMARY KEY, a TEXT, b TEXT, c TEXT, payload BLOB);
        CREATE INDEX tag_a ON tag(a);
        {TYPED_SCHEMA_SQL}
        {build_series(ITEM_COUNT)} INSERT INTO item SELECT i, 'base', 'base', 'base', 'base' FROM s;
        {build_series(TAG_COUNT)} INSERT INTO tag SELECT 'k' || i, 'base', 'base' FROM s;
        {build_series(GROUP_COUNT * group_row_count)} INSERT INTO bulk
          SELECT i / {group_row_count} * {GROUP_STRIDE} + i % {group_row_count}, 'base', 'base', 'base', NULL FROM s;"""


def check_residual_rows(connection: sqlite3.Connection, version: int) -> list[list[str]]:
    """Return an anomaly unless `version_row` has exactly the rows that the migrations up to `version` computed."""
    rows = connection.execute("SELECT id, latest_version FROM version_row ORDER BY id").fetchall()
    expected = [(number, version) for number in range(1, version + 1)][-VERSION_ROW_COUNT:]
    return [["MIGRATION_ROWS", f"v{version} shows version_row={rows}"]] * (rows != expected)


def build_versions(
    seed: int,
    migration_count: int,
    step_kinds: list[str],
    has_typed_transforms: bool = False,
    has_corrections: bool = False,
) -> list[dict | None]:
    """Return one description per schema version, indexed by version. `columns` maps a name to a permanent identity."""
    generator = random.Random(f"{seed}schema")
    tables = {
        table: dict(
            name=table,
            key_prefix="k" if table == "tag" else "",
            indexed=None,
            columns={name: f"{table}.{name}" for name in names},
        )
        for table, names in dict(item="abcd", tag="ab", assigned="abc", bulk="abc").items()
    }
    versions = [None, dict(sql="", tables=tables, transformed=[], derived={}, defaults={})]
    derived_identities, defaults = set(), {}
    table_step_kinds = [kind for kind in step_kinds if kind != "residual_rows"]
    while len(versions) < migration_count + 2:
        number = len(versions)
        version = dict(tables=copy.deepcopy(versions[-1]["tables"]), transformed=[], derived={}, defaults={})
        statements = []
        for table_id in generator.sample(["item", "assigned", "bulk"], generator.randint(2, 3)):
            table = version["tables"][table_id]
            name, columns, kind = table["name"], table["columns"], generator.choice(table_step_kinds)
            column = generator.choice([key for key, identity in columns.items() if identity not in derived_identities])
            new_column = next(letter for letter in "abcdefghijklmnopqrstuvwxyz" if letter not in columns)
            new_identity = f"{table_id}.v{number}"
            if table["indexed"] and (
                kind in ("rebuild", "rebuild_transform", "text_key", "index")
                or (kind in ("drop", "move") and table["indexed"] == columns[column])
            ):
                statements.append(f"DROP INDEX {table_id}_index")
                table["indexed"] = None
            if kind == "drop" and len(set(columns.values()) - derived_identities) <= 2:
                kind = "add"
            if kind == "text_key" and (table_id != "item" or table["key_prefix"]):
                kind = "rebuild"
            if kind == "add":
                has_default = generator.random() < 0.5
                statements.append(f"ALTER TABLE {name} ADD {new_column} TEXT" + " DEFAULT 'default'" * has_default)
                columns[new_column] = new_identity
                if has_default:
                    defaults[new_identity] = version["defaults"][new_identity] = "default"
            elif kind == "rename":
                statements.append(f"ALTER TABLE {name} RENAME {column} TO {new_column}")
                columns[new_column] = columns.pop(column)
            elif kind == "swap":
                other = generator.choice([key for key in columns if key != column])
                statements += [
                    f"ALTER TABLE {name} RENAME {old} TO {new}"
                    for old, new in ((column, "swapped"), (other, column), ("swapped", other))
                ]
                columns[column], columns[other] = columns[other], columns[column]
            elif kind == "drop":
                statements.append(f"ALTER TABLE {name} DROP {column}")
                del columns[column]
            elif kind == "overwrite":
                statements.append(f"UPDATE {name} SET {column} = {column} || '+{number}'")
                version["transformed"].append(columns[column])
            elif kind == "move":
                statements += [
                    f"ALTER TABLE {name} ADD {new_column} TEXT",
                    f"UPDATE {name} SET {new_column} = {column} || '+{number}'",
                    f"ALTER TABLE {name} DROP {column}",
                ]
                columns[new_column] = columns.pop(column)
                defaults.pop(columns[new_column], None)
                version["transformed"].append(columns[new_column])
            elif kind == "derive":
                statements += [
                    f"ALTER TABLE {name} ADD {new_column} TEXT",
                    f"UPDATE {name} SET {new_column} = {column} || '~{number}'",
                ]
                columns[new_column] = new_identity
                version["derived"][new_identity] = columns[column]
                derived_identities.add(new_identity)
            elif kind == "combine":  # Two inputs. Clients record the column as two derived identities.
                other = generator.choice(
                    [key for key, identity in columns.items() if key != column and identity not in derived_identities]
                )
                statements += [
                    f"ALTER TABLE {name} ADD {new_column} TEXT",
                    f"UPDATE {name} SET {new_column} = coalesce({column} || '~{number}', '') || '|' || coalesce({other} || '~{number}', '')",
                ]
                columns[new_column] = f"{new_identity}a|{new_identity}b"
                version["derived"] |= {f"{new_identity}a": columns[column], f"{new_identity}b": columns[other]}
                derived_identities.add(columns[new_column])
            elif kind in ("rebuild", "rebuild_transform", "text_key"):
                names = generator.sample(sorted(columns), len(columns))
                definitions = [f"{key} TEXT" + " DEFAULT 'default'" * (columns[key] in defaults) for key in names]
                sources = [
                    f"{key} || '+{number}'" if kind == "rebuild_transform" and key == column else key for key in names
                ]
                if kind == "rebuild_transform":
                    version["transformed"].append(columns[column])
                if kind == "text_key":
                    table["key_prefix"] = "J"
                if table_id == "bulk":
                    definitions.append("payload BLOB")
                    sources.append("payload")
                key_source = "'J' || id" if kind == "text_key" else "id"
                statements += [
                    f"CREATE TABLE rebuilt_{name}(id {'TEXT' if table['key_prefix'] else 'INTEGER'} PRIMARY KEY, {', '.join(definitions)})",
                    f"INSERT INTO rebuilt_{name} SELECT {key_source}, {', '.join(sources)} FROM {name}",
                    f"DROP TABLE {name}",
                    f"ALTER TABLE rebuilt_{name} RENAME TO {name}",
                ]
            elif kind == "rename_table":
                table["name"] = f"{table_id}_{number}"
                statements.append(f"ALTER TABLE {name} RENAME TO {table['name']}")
            elif kind == "index":
                statements.append(f"CREATE INDEX {table_id}_index ON {name}({column})")
                table["indexed"] = columns[column]
            else:
                statements.append(f"INSERT OR IGNORE INTO marker SELECT {number}, count(*) FROM marker")
        if "residual_rows" in step_kinds:  # Rows that headquarters computes; see check_residual_rows.
            statements += [
                f"INSERT INTO version_row VALUES ({number}, 0)",
                f"DELETE FROM version_row WHERE id = {number - VERSION_ROW_COUNT}",
                "UPDATE version_row SET latest_version = (SELECT max(id) FROM version_row)",
            ]
        statements += generate_typed_migration(random.Random(f"{seed}typed{number}"), number)
        statements += generate_typed_transforms() * has_typed_transforms
        statements += generate_corrected_migration(number) * has_corrections
        version["sql"] = "".join(statement + ";\n" for statement in statements)
        versions.append(version)
    return versions
