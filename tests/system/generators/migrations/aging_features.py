"""Features of differential.py that advance the wall clocks beyond a device's 10-day horizon.

The generator's own clock cannot advance, so the clocks run ahead of it only after its last edit, in `finish_history`.
"""

import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING

from fleet import LAUNCHER, SetupError, get_previous_launcher, wait_until
from support.clocks import Proxy
from support.recovery import drop_capture_triggers, stop_server
from recovery_features import EditedTableFeature
from support.page_writer import start_sync

if TYPE_CHECKING:
    from differential import History


class AgingFeature(EditedTableFeature):
    def advance_clocks(self, day_count: int) -> None:
        """Restart the depots `day_count` days later, and stop every `sync --watch`."""
        fleet = self.fleet
        depots = [site for site in fleet.servers if site in fleet.addresses]
        for site in list(fleet.servers):
            stop_server(fleet, site)
        self.history.clock_offset_days += day_count
        self.history.script.append(f"-- clock_offset_days={self.history.clock_offset_days}\n")
        self.history.update_environment()
        for depot in depots:
            fleet.start_server(depot)

    def advance_beyond_horizon(self) -> None:
        self.advance_clocks(self.random.randint(12, 25))

    def execute_sql(self, site: str, sql: str) -> None:
        command = ["sqlite3", "-bail", "-cmd", ".timeout 60000", self.fleet.root / site / "data.db"]
        subprocess.run(command, input=sql, text=True, env=self.fleet.environment, check=True)

    def collect_row_clocks(self, site: str) -> None:
        """A device's horizon advances when it seals an edit."""
        self.commit_edits(site, self.generate_insert(1))
        self.history.sync_device(site)
        if self.fleet.get_status(site)["collected_before_time"] is None:
            raise SetupError(f"{site=} has collected_before_time=null")


class RepairAfterFork(AgingFeature):
    """A replaced-1 directory delivers edits from before the horizon while another laptop has drift."""

    TABLE_NAME = "permit"

    def finish_history(self) -> None:
        fleet, backup_file = self.fleet, self.fleet.root / "forked.backup"
        fleet.add_devices("forked", "repaired")
        fleet.run_command("backup", "forked", backup_file)
        self.commit_edits("forked")
        fleet.run_command("restore", "forked", backup_file)
        self.advance_beyond_horizon()
        for _ in range(self.random.randint(2, 3)):
            self.commit_edits("forked", self.generate_insert(self.random.randint(1, 20)))
            for site in ("forked", "repaired") * 2:
                self.history.sync_device(site)
        drop_capture_triggers(fleet, "repaired", "permit")
        self.history.sync_device("forked/replaced-1")
        fleet.run_command("sync", "repaired", expected_code=None)
        fleet.run_command("repair", "repaired")


class LostDepotEdits(AgingFeature):
    """A restored headquarters offers a snapshot to the only laptop that has its lost edits, without their log."""

    TABLE_NAME = "contract"

    def append_log(self, site: str, megabyte_count: int) -> None:
        for _ in range(megabyte_count // 5):
            self.fleet.run_command("sql", site, "REPLACE INTO photo VALUES (0, randomblob(5000000))")
            if site != "hq":
                self.history.sync_device(site)

    def finish_history(self) -> None:
        fleet = self.fleet
        backup_file, snapshot_file = fleet.root / "outdated.backup", fleet.root / "holder.snapshot"
        fleet.add_devices("holder")
        self.advance_beyond_horizon()
        self.collect_row_clocks("holder")
        self.wait_for_rows("hq")
        fleet.run_command("backup", "hq", backup_file)
        self.commit_edits("hq")
        self.append_log("hq", self.random.randint(75, 90))  # A device deletes its log above 64 MiB.
        for _ in range(2):
            self.history.sync_device("holder")
        self.advance_beyond_horizon()
        self.collect_row_clocks("holder")
        self.history.sync_device("holder")

        fleet.kill_server("hq")
        shutil.rmtree(fleet.root / "hq")
        fleet.run_command("restore", "hq", backup_file)
        fleet.start_server("hq")
        fleet.add_devices("uploader")
        self.append_log("uploader", self.random.randint(30, 40))  # Above 16 MiB the depot can send a snapshot.
        result = fleet.run_command("sync", "holder", expected_code=None)
        self.violations += [f"holder: {difference}" for difference in self.compare_tables("holder", "contract")]
        if "syncline recover" in result.stderr:
            self.history.script.append("-- hq recovers a snapshot of holder\n")
            fleet.run_command("snapshot", "holder", snapshot_file)
            fleet.run_command("recover", "hq", snapshot_file)
            wait_until(lambda: fleet.run_command("sync", "holder", expected_code=None).returncode == 0, "recovery", 180)


class IdleAuthorUpgrade(AgingFeature):
    """The fleet starts on 0.1.0, which prunes its records of an idle author. Late edits change that author's rows."""

    TABLE_NAME = "survey"

    def __init__(self, history: "History", seed: int) -> None:
        super().__init__(history, seed)
        for table in history.generator.tables:
            if table.key_kind == "unique":  # 0.1.0 requires a PRIMARY KEY.
                table.key_kind = "text"
        history.script[0] = history.generator.format_schema()
        self.fleet.launcher = get_previous_launcher()
        self.history.clock_offset_days = -self.random.randint(40, 60)

    def prepare_sites(self) -> None:
        fleet = self.fleet
        fleet.add_devices("idle", "collector", "returning")
        self.commit_edits("idle")
        fleet.sync_all()
        self.advance_clocks(-self.history.clock_offset_days)
        fleet.sync_all()
        fleet.launcher = LAUNCHER
        self.advance_clocks(0)
        fleet.sync_all()
        self.commit_edits("returning")

    def finish_history(self) -> None:
        self.advance_beyond_horizon()
        self.collect_row_clocks("collector")
        self.history.sync_device("returning")
        self.commit_edits("returning")
        for site in ("returning", "collector"):
            self.history.sync_device(site)


class BusyPinnedWriter(AgingFeature):
    """A laptop on a schema version from before the horizon overwrites values throughout another laptop's round."""

    TABLE_NAME = "meter"

    def prepare_sites(self) -> None:
        self.fleet.add_devices("sensor", "monitor")
        self.fleet.run_command("pin", "sensor", 1)

    def finish_history(self) -> None:
        fleet, stop_event = self.fleet, threading.Event()
        self.history.sync_device("monitor")
        self.advance_beyond_horizon()
        self.collect_row_clocks("monitor")
        proxy = Proxy(fleet.addresses["hq"], delay_s=self.random.uniform(0.15, 0.25))
        period_s = self.random.uniform(0.2, 0.5)
        sql = f"UPDATE meter SET state = coalesce(state, 0) + 1 WHERE id <= {self.random.randint(1, 5)}"
        query = "SELECT 1 FROM meter WHERE state NOT NULL"

        def repeat_update() -> int:
            update_count = 0
            while update_count < 400 and not stop_event.wait(period_s):
                self.execute_sql("sensor", sql)
                update_count += 1
            return update_count

        with start_sync(fleet, "sensor", "--watch", environment=fleet.environment), ThreadPoolExecutor(1) as executor:
            update_result = executor.submit(repeat_update)
            try:
                wait_until(lambda: bool(fleet.query_rows("hq", query)), "hq merges an update of meter")
                self.history.sync_device("monitor", proxy.address)
            finally:
                stop_event.set()
        self.oracle.executemany(sql, [()] * update_result.result())
        if not fleet.query_rows("monitor", query):
            self.violations.append("meter: monitor applied no update while sensor was writing")
        fleet.run_command("unpin", "sensor")
