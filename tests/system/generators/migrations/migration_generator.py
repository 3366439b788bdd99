"""Seeded generator of schemas and migration files. Its output does not depend on the table size."""

import copy
import dataclasses
import random
import re
import sqlite3
from collections.abc import Callable

# Key kind: (column declarations, table constraint, table options, key values for a row number).
KEY_KINDS = {
    "integer": (["id INTEGER PRIMARY KEY"], "", "", lambda number: (number,)),
    "bigint": (["id BIGINT NOT NULL PRIMARY KEY"], "", "", lambda number: (number,)),
    "prefixed": (["id TEXT NOT NULL PRIMARY KEY"], "", "", lambda number: (f"J{number}",)),
    "text": (["id TEXT NOT NULL PRIMARY KEY"], "", "", lambda number: (f"k{number * 2654435761 % 2**32:08x}",)),
    "clustered": (
        ["id TEXT NOT NULL PRIMARY KEY"],
        "",
        " WITHOUT ROWID",
        lambda number: (f"k{number * 2654435761 % 2**32:08x}",),
    ),
    "unique": (["id TEXT NOT NULL UNIQUE"], "", "", lambda number: (f"u{number}",)),
    "nocase": (
        ["id TEXT COLLATE NOCASE NOT NULL PRIMARY KEY"],
        "",
        "",
        lambda number: (f"{'aB'[number % 2]}x{number}",),
    ),
    "composite": (
        ["id INT NOT NULL", "line TEXT NOT NULL"],
        ", PRIMARY KEY (id, line)",
        "",
        lambda number: (number // 3, f"l{number % 3}"),
    ),
    "clustered_composite": (
        ["id INT NOT NULL", "line TEXT NOT NULL"],
        ", PRIMARY KEY (id, line)",
        " WITHOUT ROWID",
        lambda number: (number // 3, f"l{number % 3}"),
    ),
    "reordered_composite": (
        ["id INT NOT NULL", "line TEXT NOT NULL"],
        ", PRIMARY KEY (line, id)",
        "",
        lambda number: (number // 3, f"l{number % 3}"),
    ),
    "reordered_clustered": (
        ["id INT NOT NULL", "line TEXT NOT NULL"],
        ", PRIMARY KEY (line, id)",
        " WITHOUT ROWID",
        lambda number: (number // 3, f"l{number % 3}"),
    ),
}
INITIAL_KEY_KINDS = ["integer"] * 4 + [
    "text",
    "text",
    "clustered",
    "unique",
    "nocase",
    "composite",
    "clustered_composite",
]
KEY_SUCCESSORS = {
    "integer": ["bigint", "prefixed"],
    "text": ["clustered"],
    "clustered": ["text"],
    "composite": ["clustered_composite", "reordered_composite"],
    "clustered_composite": ["composite", "reordered_clustered"],
}
COLUMN_TYPES = ["INTEGER", "INTEGER", "TEXT", "TEXT", "REAL", "NUMERIC", "BLOB"]
DEFAULTS = {
    "INTEGER": ["0", "7", "-1", "TRUE"],
    "TEXT": ["''", "'new'", "'it''s'", "'12'"],
    "REAL": ["0.0", "1.5", "2"],
    "NUMERIC": ["0", "2.5"],
    "BLOB": ["x''", "x'00ff'"],
}


@dataclasses.dataclass
class Column:
    name: str
    type: str
    default: str | None = None
    is_not_null: bool = False
    collation: str = ""
    generated_sql: str = ""

    def format_sql(self) -> str:
        return " ".join(
            filter(
                None,
                [
                    self.name,
                    self.type,
                    self.collation and f"COLLATE {self.collation}",
                    self.is_not_null and "NOT NULL",
                    self.default and f"DEFAULT {self.default}",
                    self.generated_sql,
                ],
            )
        )


@dataclasses.dataclass
class Table:
    name: str
    key_kind: str
    columns: list[Column]
    has_laptop_edits: bool = True  # Only tables without laptop edits get headquarters-only statements.
    indexes: dict[str, str] = dataclasses.field(default_factory=dict)
    has_padding: bool = True

    def get_key_names(self) -> list[str]:
        return [declaration.split()[0] for declaration in KEY_KINDS[self.key_kind][0]]

    def get_key_values(self, row_number: int) -> tuple[object, ...]:
        return KEY_KINDS[self.key_kind][3](row_number)

    def list_writable_columns(self) -> list[Column]:
        return [column for column in self.columns if not column.generated_sql]

    def list_inserted_names(self) -> list[str]:
        names = [column.name for column in self.list_writable_columns()]
        return self.get_key_names() + ["padding"] * self.has_padding + names

    def format_sql(self, name: str | None = None) -> str:
        keys, constraint, options, _ = KEY_KINDS[self.key_kind]
        declarations = keys + ["padding TEXT"] * self.has_padding + [column.format_sql() for column in self.columns]
        return f"CREATE TABLE {name or self.name} ({', '.join(declarations)}{constraint}){options}"

    def format_indexes(self) -> list[str]:
        return [f"CREATE INDEX {name} ON {self.name} {terms}" for name, terms in self.indexes.items()]


class MigrationGenerator:
    def __init__(self, seed: int, table_count: int = 3) -> None:
        self.random = random.Random(seed)
        self.name_count = 0
        self.tables = [self.create_table("job"), self.create_table("visit"), self.create_table("price")]
        self.tables += [self.create_table(self.create_name("t")) for _ in range(table_count - 3)]
        self.operation_factor = table_count - 2
        self.tables[2].has_laptop_edits = False
        for table in self.tables:
            for _ in range(self.random.randint(0, 2)):
                self.create_index(table)

    def format_schema(self) -> str:
        return "".join(f"{sql};\n" for table in self.tables for sql in [table.format_sql(), *table.format_indexes()])

    def create_name(self, prefix: str) -> str:
        self.name_count += 1
        return f"{prefix}{self.name_count}"

    def create_column(self, column_type: str | None = None) -> Column:
        column = Column(self.create_name("c"), column_type or self.random.choice(COLUMN_TYPES))
        if self.random.random() < 0.45:
            column.default = self.random.choice(DEFAULTS[column.type])
            column.is_not_null = self.random.random() < 0.4
        if column.type == "TEXT" and self.random.random() < 0.2:
            column.collation = "NOCASE"
        return column

    def create_table(self, name: str) -> Table:
        types = ["INTEGER", "INTEGER", "TEXT", "TEXT", None, None]
        self.random.shuffle(types)
        return Table(
            name, self.random.choice(INITIAL_KEY_KINDS), [self.create_column(column_type) for column_type in types]
        )

    def choose_column(self, table: Table, *types: str) -> Column:
        return self.random.choice(
            [column for column in table.list_writable_columns() if not types or column.type in types]
        )

    def create_expression(self, table: Table, target: Column) -> str:
        """Avoids real-to-text conversion and round(), whose results depend on the SQLite version."""

        def get_name(*types: str) -> str:
            return self.choose_column(table, *types).name

        factories = {
            "INTEGER": [
                lambda: f"{get_name('INTEGER')} % 100000 * 100",
                lambda: f"{get_name('INTEGER')} + {get_name('INTEGER')}",
                lambda: f"length({get_name('TEXT', 'BLOB')})",
                lambda: f"CAST({get_name('REAL', 'NUMERIC')} * 4 AS INTEGER)",
                lambda: f"coalesce({get_name('INTEGER')}, {get_name('INTEGER')}, 3)",
                lambda: f"{get_name()} IS NULL",
                lambda: "42",
            ],
            "TEXT": [
                lambda: f"upper({get_name('TEXT')})",
                lambda: f"{get_name('TEXT')} || '-' || {get_name('TEXT', 'INTEGER')}",
                lambda: f"substr({get_name('TEXT')}, 2, 5)",
                lambda: f"coalesce({get_name('TEXT')}, 'none')",
                lambda: "'fixed'",
                lambda: f"CASE WHEN {get_name('INTEGER')} % 2 = 0 THEN 'even' ELSE {get_name('TEXT')} END",
                lambda: "'n' || id",
            ],
            "REAL": [
                lambda: f"{get_name('INTEGER')} / 4.0",
                lambda: f"{get_name('REAL', 'NUMERIC')} * 2",
                lambda: "2.0",
            ],
            "NUMERIC": [
                lambda: f"{get_name('INTEGER')} / 2.0",
                lambda: f"{get_name('REAL', 'NUMERIC', 'INTEGER')} + 1",
            ],
            "BLOB": [lambda: f"CAST({get_name('TEXT')} AS BLOB)"],
        }
        return self.guard_null(self.random.choice(factories[target.type])(), target)

    @staticmethod
    def guard_null(expression: str, target: Column) -> str:
        return f"coalesce({expression}, {DEFAULTS[target.type][1]})" if target.is_not_null else expression

    def create_copy_expression(self, source: Column, target: Column) -> str:
        return source.name if source.is_not_null else self.guard_null(source.name, target)

    def create_condition(self, table: Table) -> str:
        if self.random.random() < 0.65:
            return ""
        return self.random.choice(
            [
                lambda: f" WHERE {self.choose_column(table, 'INTEGER').name} % 3 = 1",
                lambda: f" WHERE {self.choose_column(table).name} IS NULL",
                lambda: f" WHERE {self.choose_column(table, 'TEXT').name} > 'm'",
            ]
        )()

    def add_column(self, table: Table, column: Column | None = None) -> list[str]:
        table.columns.append(column or self.create_column())
        return [f"ALTER TABLE {table.name} ADD COLUMN {table.columns[-1].format_sql()}"]

    def create_generated_column(self, table: Table, storage: str) -> Column:
        source = self.choose_column(table, "INTEGER", "TEXT")
        expression = f"{source.name} % 1000" if source.type == "INTEGER" else f"lower({source.name})"
        return Column(self.create_name("g"), source.type, generated_sql=f"AS ({expression}) {storage}")

    def add_generated_column(self, table: Table) -> list[str]:
        return self.add_column(table, self.create_generated_column(table, "VIRTUAL"))

    def rename_column(self, table: Table, column: Column | None = None, new_name: str | None = None) -> list[str]:
        column = column or self.random.choice(table.columns)
        old_name, column.name = column.name, new_name or self.create_name("c")
        table.indexes = {name: re.sub(rf"\b{old_name}\b", column.name, terms) for name, terms in table.indexes.items()}
        for other in table.columns:
            other.generated_sql = re.sub(rf"\b{old_name}\b", column.name, other.generated_sql)
        return [f"ALTER TABLE {table.name} RENAME COLUMN {old_name} TO {column.name}"]

    def swap_column_names(self, table: Table) -> list[str]:
        first, second = self.random.sample(table.columns, 2)
        first_name, second_name = first.name, second.name
        return (
            self.rename_column(table, first, "swapped")
            + self.rename_column(table, second, first_name)
            + self.rename_column(table, first, second_name)
        )

    def drop_column(self, table: Table, column: Column | None = None) -> list[str]:
        column = column or self.random.choice(table.columns + table.columns[-1:] * 2)
        if len(table.list_writable_columns()) < 4:
            raise ValueError(f"table {table.name} has fewer than 4 writable columns")
        statements = []
        for name, terms in list(table.indexes.items()):
            if re.search(rf"\b{column.name}\b", terms):
                statements += self.drop_index(table, name)
        for other in list(table.columns):
            if re.search(rf"\b{column.name}\b", other.generated_sql):
                statements += self.drop_column(table, other)
        table.columns.remove(column)
        return statements + [f"ALTER TABLE {table.name} DROP COLUMN {column.name}"]

    def recreate_column(self, table: Table) -> list[str]:
        column = self.random.choice(table.columns + table.columns[-1:] * 3)
        return self.drop_column(table, column) + self.add_column(
            table, dataclasses.replace(self.create_column(column.type), name=column.name)
        )

    def backfill_column(self, table: Table) -> list[str]:
        column = self.create_column()
        update = f"UPDATE {table.name} SET {column.name} = {self.create_expression(table, column)}{self.create_condition(table)}"
        return self.add_column(table, column) + [update]

    def copy_to_new_column(self, table: Table) -> list[str]:
        source = self.choose_column(table)
        column = self.create_column(source.type)
        return self.add_column(table, column) + [
            f"UPDATE {table.name} SET {column.name} = {self.create_copy_expression(source, column)}"
        ]

    def copy_to_existing_column(self, table: Table) -> list[str]:
        source = self.choose_column(table)
        target = self.random.choice(
            [column for column in table.list_writable_columns() if column.type == source.type and column is not source]
        )
        assignments = [f"{target.name} = {self.create_copy_expression(source, target)}"]
        if self.random.random() < 0.6:
            value = self.random.choice(
                [
                    self.create_copy_expression(target, source),
                    self.guard_null("NULL", source),
                    DEFAULTS[source.type][0],
                ]
            )
            assignments.append(f"{source.name} = {value}")
        return [f"UPDATE {table.name} SET {', '.join(assignments)}{self.create_condition(table)}"]

    def transform_column(self, table: Table) -> list[str]:
        column = self.choose_column(table)
        value = (
            self.create_expression(table, column)
            if self.random.random() < 0.8
            else column.default or self.guard_null("NULL", column)
        )
        return [f"UPDATE {table.name} SET {column.name} = {value}{self.create_condition(table)}"]

    def choose_conversion(self, column: Column) -> tuple[str, str]:
        new_type, template = self.random.choice(
            {
                "INTEGER": [("TEXT", "{}"), ("REAL", "{}"), ("NUMERIC", "{}"), ("TEXT", "printf('%06d', {})")],
                "TEXT": [("INTEGER", "CAST(substr({}, 2, 6) AS INTEGER)"), ("BLOB", "CAST({} AS BLOB)")],
                "REAL": [("NUMERIC", "{}"), ("INTEGER", "CAST({} * 100 AS INTEGER)")],
                "NUMERIC": [("REAL", "{}"), ("INTEGER", "CAST({} AS INTEGER)")],
                "BLOB": [("TEXT", "hex({})")],
            }[column.type]
        )
        return new_type, template.format(column.name)

    def change_type(self, table: Table) -> list[str]:
        source = self.choose_column(table)
        new_type, expression = self.choose_conversion(source)
        column = self.create_column(new_type)
        statements = self.add_column(table, column) + [
            f"UPDATE {table.name} SET {column.name} = {self.guard_null(expression, column)}"
        ]
        return (
            statements
            + self.drop_column(table, source)
            + (self.rename_column(table, column, source.name) if self.random.random() < 0.5 else [])
        )

    def rebuild_table(self, table: Table) -> list[str]:
        previous = copy.deepcopy(table)
        expressions = {name: name for name in table.get_key_names() + ["padding"] * table.has_padding}
        expressions |= {column.name: column.name for column in table.list_writable_columns()}
        for change in self.random.sample(
            ["type", "default", "not_null", "order", "add", "add", "copy", "drop", "collation", "stored", "key"],
            self.random.randint(1, 3),
        ):
            column = self.choose_column(table)
            if (
                change == "type"
                and expressions.get(column.name) == column.name
                and not any(column.name in other.generated_sql for other in table.columns)
            ):
                column.type, expression = self.choose_conversion(column)
                column.default, column.collation = column.default and DEFAULTS[column.type][0], ""
                expressions[column.name] = expression
                table.indexes = {
                    name: terms for name, terms in table.indexes.items() if f"lower({column.name})" not in terms
                }
            elif change == "default":
                column.default = self.random.choice(DEFAULTS[column.type] + [None] * (column.name in expressions))
            elif change == "not_null" and column.name in expressions:
                column.is_not_null = not column.is_not_null
                expressions[column.name] = self.guard_null(expressions[column.name], column)
            elif change == "order":
                self.random.shuffle(table.columns)
            elif change in ("add", "copy"):
                source = self.choose_column(previous)
                added = self.create_column(source.type)
                table.columns.insert(
                    self.random.choice([len(table.columns), self.random.randrange(len(table.columns))]), added
                )
                if change == "copy":
                    expressions[added.name] = self.create_copy_expression(source, added)
                elif self.random.random() < 0.5:
                    expressions[added.name] = self.create_expression(previous, added)
            elif change == "drop":
                self.drop_column(table, column)
                expressions.pop(column.name, None)
            elif change == "collation":
                column = self.choose_column(table, "TEXT")
                column.collation = "" if column.collation else "NOCASE"
            elif change == "stored":
                table.columns.append(self.create_generated_column(table, "STORED"))
            elif change == "key" and table.key_kind in KEY_SUCCESSORS:
                table.key_kind = self.random.choice(KEY_SUCCESSORS[table.key_kind])
                expressions["id"] = "'J' || id" if table.key_kind == "prefixed" else "id"
        return [
            table.format_sql("rebuilt"),
            f"INSERT INTO rebuilt ({', '.join(expressions)}) SELECT {', '.join(expressions.values())} FROM {table.name}",
            f"DROP TABLE {table.name}",
            f"ALTER TABLE rebuilt RENAME TO {table.name}",
            *table.format_indexes(),
        ]

    def create_index(self, table: Table, name: str | None = None) -> list[str]:
        first, second = (column.name for column in self.random.sample(table.columns, 2))
        name = name or self.create_name("i")
        table.indexes[name] = self.random.choice(
            [
                f"({first})",
                f"({first})",
                f"({first}, {second} DESC)",
                f"({first} COLLATE NOCASE, id)",
                f"({table.columns[-1].name})",
                f"({first}) WHERE {second} IS NOT NULL",
                f"({first}) WHERE {second} > '5'",
                f"(lower({self.choose_column(table, 'TEXT').name}))",
            ]
        )
        return [f"CREATE INDEX {name} ON {table.name} {table.indexes[name]}"]

    def drop_index(self, table: Table, name: str | None = None) -> list[str]:
        name = name or self.random.choice(list(table.indexes))
        del table.indexes[name]
        return [f"DROP INDEX {name}"]

    def redefine_index(self, table: Table) -> list[str]:
        name = self.random.choice(list(table.indexes))
        return self.drop_index(table, name) + self.create_index(table, name)

    def rename_table(self, table: Table, new_name: str | None = None) -> list[str]:
        old_name, table.name = table.name, new_name or self.create_name("t")
        return [f"ALTER TABLE {old_name} RENAME TO {table.name}"]

    def swap_table_names(self, table: Table) -> list[str]:
        other = self.random.choice([other for other in self.tables if other is not table])
        name, other_name = table.name, other.name
        return (
            self.rename_table(table, "swapped") + self.rename_table(other, name) + self.rename_table(table, other_name)
        )

    def add_table(self, _: Table, name: str | None = None) -> list[str]:
        self.tables.append(dataclasses.replace(self.create_table(name or self.create_name("t")), has_padding=False))
        return [self.tables[-1].format_sql()]

    def replace_table(self, table: Table) -> list[str]:
        name = table.name
        return self.rename_table(table) + self.add_table(table, name)

    def drop_table(self, table: Table) -> list[str]:
        if table is self.tables[0]:
            raise ValueError(f"table {table.name} is the largest table and must stay")
        self.tables.remove(table)
        return [f"DROP TABLE {table.name}"] + (self.add_table(table, table.name) if self.random.random() < 0.5 else [])

    def run_at_headquarters(self, _: Table) -> list[str]:
        table = self.random.choice([table for table in self.tables if not table.has_laptop_edits])
        name = self.choose_column(table, "INTEGER").name
        choice = self.random.randrange(3)
        if choice == 0:
            return [f"DELETE FROM {table.name} WHERE {name} % 3 = 0"]
        if choice == 1:
            return [f"UPDATE {table.name} SET {name} = {name} + (SELECT count(*) FROM {table.name})"]
        duplicate = dataclasses.replace(copy.deepcopy(table), name=self.create_name("t"), indexes={}, has_padding=False)
        self.tables.append(duplicate)
        names = ", ".join(table.get_key_names() + [column.name for column in table.list_writable_columns()])
        return [duplicate.format_sql(), f"INSERT INTO {duplicate.name} ({names}) SELECT {names} FROM {table.name}"]

    def run_operation(self, operation: Callable[[Table], list[str]]) -> list[str]:
        """In a long file an inapplicable `operation` is skipped; a short file is generated again."""
        previous_tables = copy.deepcopy(self.tables)
        try:
            return operation(self.random.choice(self.tables + self.tables[:1] * 4))
        except (IndexError, ValueError):
            if self.operation_factor == 1:
                raise
            self.tables = previous_tables
            return []

    def generate_migration(self, is_definition_only: bool = False) -> str:
        """Return one file that plain SQLite accepts on the current schema, and update `self.tables`."""
        operations = {
            self.add_column: 4,
            self.add_generated_column: 1,
            self.rename_column: 3,
            self.swap_column_names: 2,
            self.drop_column: 4,
            self.recreate_column: 2,
            self.backfill_column: 4,
            self.copy_to_new_column: 2,
            self.copy_to_existing_column: 3,
            self.transform_column: 4,
            self.change_type: 2,
            self.rebuild_table: 5,
            self.create_index: 4,
            self.drop_index: 1,
            self.redefine_index: 1,
            self.rename_table: 1,
            self.swap_table_names: 1,
            self.add_table: 0.5,
            self.replace_table: 0.5,
            self.drop_table: 1,
            self.run_at_headquarters: 1.5,
        }
        if (
            is_definition_only
        ):  # An offline laptop applies consecutive files of this kind through one set of table copies.
            for operation in (
                self.backfill_column,
                self.copy_to_new_column,
                self.copy_to_existing_column,
                self.transform_column,
                self.change_type,
                self.rebuild_table,
            ):
                del operations[operation]
        while True:
            previous_tables, previous_schema = copy.deepcopy(self.tables), self.format_schema()
            try:
                statements = []
                for operation in self.random.choices(
                    list(operations),
                    list(operations.values()),
                    k=self.random.choice([1, 1, 2, 2, 3, 4]) * self.operation_factor,
                ):
                    statements += self.run_operation(operation)
                sql = "".join(f"{statement};\n" for statement in statements)
                sqlite3.connect(":memory:").executescript(previous_schema + sql).connection.close()
                return sql
            except (IndexError, ValueError, sqlite3.Error):
                self.tables = previous_tables
