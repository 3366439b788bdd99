"""The part of sqlite3.Connection that load_client.py uses, on the JDBC driver in a JdbcBridge.java process."""

import json
import sqlite3

from typed_load import decode_value, encode_value


class JdbcCursor(list):
    def __init__(self, reply: dict) -> None:
        super().__init__(tuple(map(decode_value, row)) for row in reply.get("rows", []))
        self.rowcount = reply.get("row_count", -1)
        self.lastrowid = decode_value(reply["keys"][-1][0]) if reply.get("keys") else None

    def fetchone(self) -> tuple | None:
        return self[0] if self else None

    def fetchall(self) -> list[tuple]:
        return self


class JdbcConnection:
    def __init__(self, request_descriptor: int, reply_descriptor: int) -> None:
        self.request_file = open(request_descriptor, "w", buffering=1)
        self.reply_file = open(reply_descriptor, "rb")

    def send_request(self, operation: str, **fields: object) -> dict:
        self.request_file.write(json.dumps(dict(operation=operation, **fields)) + "\n")
        reply = json.loads(self.reply_file.readline())
        if "error" in reply:
            is_constraint = reply["code"] & 0xFF == sqlite3.SQLITE_CONSTRAINT
            raise (sqlite3.IntegrityError if is_constraint else sqlite3.OperationalError)(reply["error"])
        return reply

    def execute(self, sql: str, parameters: list | tuple = ()) -> JdbcCursor:
        reply = self.send_request("execute", sql=sql, parameters=list(map(encode_value, parameters)))
        if sql.startswith(("INSERT", "REPLACE")) and len(reply["keys"]) != reply["row_count"]:
            raise sqlite3.DataError(f"{len(reply['keys'])} generated keys for row_count={reply['row_count']}: {sql}")
        return JdbcCursor(reply)

    def close(self) -> None:
        """Close the JDBC connection. The next statement opens another."""
        self.send_request("close_connection")
