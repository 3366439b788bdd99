#!/usr/bin/env python3
"""P7: a proxy closes one connection inside a frame. sync must retry, or exit with 4 as for any other lost
connection."""

import contextlib
import socket
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_true, run_scenario


def forward_bytes(source: socket.socket, target: socket.socket, byte_limit: int) -> None:
    with contextlib.suppress(OSError):
        while byte_limit > 0 and (data := source.recv(min(byte_limit, 65536))):
            target.sendall(data)
            byte_limit -= len(data)
        target.shutdown(socket.SHUT_WR)


def run_proxy(listener: socket.socket, depot_port: int, first_byte_limit: int) -> None:
    for byte_limit in [first_byte_limit] + [sys.maxsize] * 20:
        device = listener.accept()[0]
        depot = socket.create_connection(("127.0.0.1", depot_port))
        for arguments in ((device, depot, sys.maxsize), (depot, device, byte_limit)):
            threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


def cut_first_connection(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB);")
    fleet.add_devices("a", "b")
    fleet.execute_sql("b", "INSERT INTO photo VALUES (1, randomblob(8000000))")
    fleet.sync_device("b")
    listener = socket.create_server(("127.0.0.1", 0))
    depot_port = int(fleet.addresses[HEADQUARTERS].split(":")[1])
    threading.Thread(
        target=run_proxy, args=(listener, depot_port, sys.maxsize if is_control else 900_000), daemon=True
    ).start()
    result = fleet.run_command("sync", "a", "--depot", f"127.0.0.1:{listener.getsockname()[1]}", expected_code=None)
    check_true(result.returncode in (0, 4), f"exit {result.returncode}: {result.stderr}")


run_scenario(cut_first_connection)
