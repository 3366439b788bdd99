#!/usr/bin/env python3
"""Prints one JSON line a second with the cumulative resource counters of a Linux machine that runs one site."""

import argparse
import contextlib
import json
import re
import time
from collections import Counter
from pathlib import Path

WAL_INDEX_LOCK_OFFSETS = range(120, 128)  # Write, checkpoint, recovery and five read marks.


def get_process_kind(process_directory: Path) -> str:
    arguments = (process_directory / "cmdline").read_text().split("\0")
    return "bench" if "bench" in arguments else "site" if {"serve", "sync"} & set(arguments) else "other"


def read_thread_ticks() -> dict[str, tuple[str, int]]:
    """Return the group and the CPU ticks of each thread by its id. Only a site's threads are grouped by name."""
    threads = {}
    for process_directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            kind = get_process_kind(process_directory)
            for path in process_directory.glob("task/*/stat"):
                prefix, _, suffix = path.read_text().rpartition(") ")
                name = re.sub(r"[-#\d ]+$", "", prefix.partition("(")[2])
                threads[path.parent.name] = (name if kind == "site" else kind, sum(map(int, suffix.split()[11:13])))
    return threads


def list_wal_locks(site_root: Path) -> list[str]:
    """Return PROCESS_KIND:MODE:OFFSET for each lock on the WAL index of a site below `site_root`."""
    locks = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        inodes = {str(path.stat().st_ino) for path in site_root.glob("*/data.db-shm")}
        for line in Path("/proc/locks").read_text().splitlines():
            mode, process_id, file_id, start_offset = line.split()[-5:-1]
            if file_id.rpartition(":")[2] in inodes and int(start_offset) in WAL_INDEX_LOCK_OFFSETS:
                locks.append(f"{get_process_kind(Path('/proc', process_id))}:{mode}:{start_offset}")
    return locks


def read_machine_counters() -> dict[str, object]:
    disks = [path.read_text().split() for path in Path("/sys/block").glob("[vsn]*/stat")]
    interfaces = [path.parent for path in Path("/sys/class/net").glob("*/device")]
    return {
        "cpu_ticks": list(map(int, Path("/proc/stat").read_text().split()[1:9])),
        "disk_read_bytes": sum(int(disk[2]) for disk in disks) * 512,
        "disk_written_bytes": sum(int(disk[6]) for disk in disks) * 512,
        "disk_busy_ms": sum(int(disk[9]) for disk in disks),
        "sent_bytes": sum(int((path / "statistics/tx_bytes").read_text()) for path in interfaces),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site_root", type=Path, help="the parent of the site's directory")
    site_root = parser.parse_args().site_root
    previous_threads = read_thread_ticks()
    while True:
        time.sleep(1 - time.time() % 1)
        threads = read_thread_ticks()
        tick_increments: Counter[str] = Counter()
        for thread_id, (group, ticks) in threads.items():
            tick_increments[group] += ticks - previous_threads.get(thread_id, (group, 0))[1]
        previous_threads |= threads
        sample = {"epoch_s": time.time(), "thread_ticks": +tick_increments, "wal_locks": list_wal_locks(site_root)}
        print(json.dumps(sample | read_machine_counters(), separators=(",", ":")), flush=True)


main()
