"""Shared code of the depot reproductions: a rate-limiting TCP proxy and small queries."""

import contextlib
import json
import queue
import socket
import sqlite3
import threading
import time
from collections.abc import Callable

from fleet import HEADQUARTERS, Fleet, get_free_address, wait_until


class RateLimit:
    """A byte rate shared by every connection that uses it. A rate of None is unlimited, and 0 blocks."""

    def __init__(self, bytes_per_second: float | None = None) -> None:
        self.bytes_per_second = bytes_per_second
        self.byte_count = 0
        self.next_send_time = 0.0
        self.lock = threading.Lock()

    def get_read_size(self) -> int:
        return 65536 if self.bytes_per_second is None else max(256, min(65536, int(self.bytes_per_second / 20)))

    def wait_for_capacity(self, byte_count: int) -> None:
        while self.bytes_per_second == 0:
            time.sleep(0.05)
        with self.lock:
            self.byte_count += byte_count
            bytes_per_second = self.bytes_per_second
            if not bytes_per_second:
                return
            self.next_send_time = max(self.next_send_time, time.monotonic()) + byte_count / bytes_per_second
            delay_s = self.next_send_time - time.monotonic()
        time.sleep(max(0.0, delay_s))


class Proxy:
    """Forwards loopback connections to `target_address` unchanged. `upload` limits the bytes towards the target."""

    def __init__(
        self,
        target_address: str,
        upload: RateLimit | None = None,
        download: RateLimit | None = None,
        listen_address: str = "127.0.0.1:0",
    ) -> None:
        self.target_address = target_address
        self.upload = upload or RateLimit()
        self.download = download or RateLimit()
        self.is_accepting = True
        self.connection_count = 0
        self.sockets: list[socket.socket] = []
        self.listener = socket.create_server(("127.0.0.1", int(listen_address.split(":")[1])), backlog=256)
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client, _ = self.listener.accept()
            host, port = self.target_address.split(":")
            try:
                if not self.is_accepting:
                    raise ConnectionRefusedError
                server = socket.create_connection((host, int(port)))
            except OSError:
                client.close()
                continue
            self.connection_count += 1
            self.sockets += [client, server]
            for arguments in ((client, server, self.upload), (server, client, self.download)):
                arguments[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    @staticmethod
    def forward_bytes(source: socket.socket, target: socket.socket, limit: RateLimit) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(limit.get_read_size()):
                limit.wait_for_capacity(len(data))
                target.sendall(data)
        for connection in (source, target):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def close_connections(self) -> None:
        connections, self.sockets = self.sockets, []
        for connection in connections:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


class BufferingProxy(Proxy):
    """Like a tunnel, buffers up to 1 MiB per direction and delivers it before it passes on the end of a connection."""

    @staticmethod
    def forward_bytes(source: socket.socket, target: socket.socket, limit: RateLimit) -> None:
        segments: queue.Queue[bytes] = queue.Queue(256)

        def read_segments() -> None:
            with contextlib.suppress(OSError):
                while segment := source.recv(4096):
                    segments.put(segment)
            segments.put(b"")

        threading.Thread(target=read_segments, daemon=True).start()
        while data := segments.get():
            limit.wait_for_capacity(len(data))
            with contextlib.suppress(OSError):
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_WR)


def start_depots_behind_proxies(fleet: Fleet, uplink: RateLimit, proxy_class: type[Proxy] = Proxy) -> None:
    """Start north beside a running headquarters. `uplink` limits its bytes to headquarters, whichever side dials."""
    fleet.join_site("north", "depot")
    fleet.kill_server("hq")
    enrollment_address = fleet.addresses["hq"]
    fleet.addresses |= {"hq": get_free_address(), "north": get_free_address()}
    proxy_class(fleet.addresses["hq"], upload=uplink, listen_address=enrollment_address)
    fleet.addresses["north_proxy"] = proxy_class(fleet.addresses["north"], download=uplink).address
    fleet.start_server("hq", "--advertise", enrollment_address)
    fleet.start_server("north", "--advertise", fleet.addresses["north_proxy"])


def poll_until(condition: Callable[[], bool], timeout_s: float, interval_s: float = 0.5) -> bool:
    """Return whether `condition` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def wait_for_depot_links(fleet: Fleet) -> None:
    """Wait until each running depot has the status report of every other, which only a link between depots delivers."""
    depots = fleet.servers.keys() & fleet.addresses.keys()

    def has_reports(depot: str) -> bool:
        sites = json.loads(fleet.run_command("fleet", depot, "--json", is_setup=True).stdout)["sites"]
        return depots <= {HEADQUARTERS if s["role"] == "headquarters" else s["name"] for s in sites if s["release"]}

    for depot in depots:
        wait_until(lambda: has_reports(depot), f"{depot=} has the reports of {depots=}", 120)


def list_voters(fleet: Fleet, site: str) -> list[str]:
    members = json.loads(fleet.run_command("fleet", site, "--json", is_setup=True).stdout)["sites"]
    return sorted(member["name"] for member in members if member["is_voter"])


def wait_for_voter(fleet: Fleet, depot: str) -> None:
    """Wait until headquarters and `depot` have both stored the chain entry that makes `depot` a voter."""
    wait_until(lambda: all(depot in list_voters(fleet, site) for site in (HEADQUARTERS, depot)), f"{depot} is a voter")


def count_rows(fleet: Fleet, site: str, table: str) -> int:
    return fleet.query_rows(site, f"SELECT count(*) FROM {table}")[0][0]


def wait_for_held_edits(fleet: Fleet, depot: str) -> None:
    """A depot merges, and so holds, a pushed batch only after it has acknowledged it."""
    wait_until(lambda: count_rows(fleet, depot, "syncline_quarantine") > 0, f"{depot=} holds edits")


def query_log_total(fleet: Fleet, site: str, expression: str) -> int:
    """Sum `expression` over the streams of the site's log.db."""
    with contextlib.closing(sqlite3.connect(fleet.root / site / "log.db", timeout=60)) as log:
        return log.execute(f"SELECT coalesce(sum({expression}), 0) FROM stream").fetchone()[0]


def read_server_log(fleet: Fleet, site: str) -> str:
    return (fleet.root / f"{site}.log").read_text(errors="replace")


def has_exited(fleet: Fleet, site: str) -> bool:
    return fleet.servers[site].poll() is not None
