#!/usr/bin/env python3
"""Collection of row clocks needs disk space in proportion to the database, and `sync` finishes.

Trigger: 6,000 rows with 4,000-byte keys (`--key-bytes=N`), in three syncs, become due for collection. Each compaction
step copies one row and rewrites the growing root block. The control has 40-byte keys and long values.
The script stops the sync once a WAL exceeds MAX_WAL_BYTES.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, JOB_SCHEMA_SQL, MachineClocks
from fleet import Fleet, check_true, run_scenario, wait_until

KEY_BYTES = next((int(argument.split("=")[1]) for argument in sys.argv if argument.startswith("--key-bytes=")), 4000)
MAX_WAL_BYTES = 600_000_000


def get_wal_bytes(fleet: Fleet) -> int:
    try:
        return max((path.stat().st_size for path in fleet.root.glob("*/data.db-wal")), default=0)
    except FileNotFoundError:
        return 0


def check_sync_bounds_wal(clocks: MachineClocks) -> None:
    fleet = clocks.fleet
    process = fleet.servers["laptop"] = subprocess.Popen(
        [fleet.launcher, "sync", fleet.root / "laptop", "--depot", fleet.addresses["hq"]],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
        env=clocks.get_environment("laptop"),
    )
    wait_until(lambda: process.poll() is not None or get_wal_bytes(fleet) > MAX_WAL_BYTES, "sync exits", 300)
    wal_bytes = get_wal_bytes(fleet)
    check_true(wal_bytes <= MAX_WAL_BYTES, f"wal_bytes={wal_bytes} exceeds {MAX_WAL_BYTES}")
    assert process.returncode == 0


def collect_long_keys(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL + "CREATE TABLE page(url TEXT PRIMARY KEY NOT NULL, body BLOB)")
    fleet.add_devices("laptop")
    key_bytes = 40 if is_control else KEY_BYTES
    for row_count in 5000, 700, 300:
        clocks.execute_sql(
            "laptop",
            f"INSERT INTO page SELECT hex(randomblob({key_bytes // 2})), zeroblob({KEY_BYTES - key_bytes}) "
            f"FROM generate_series(1, {row_count})",
        )
        check_sync_bounds_wal(clocks)
    clocks.advance_time(12 * DAY_S)
    for _ in range(3):
        clocks.execute_sql("laptop", "INSERT INTO job(note) VALUES ('unrelated')")
        check_sync_bounds_wal(clocks)
    assert fleet.get_status("laptop")["collected_before_time"] is not None


run_scenario(collect_long_keys)
