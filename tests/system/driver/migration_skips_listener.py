#!/usr/bin/env python3
"""CLIENT-9: a cache that reloads what onChange names shows the table's rows after a migration's UPDATE."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, run_scenario

SOURCE = """
import io.syncline.jdbc.*;
import java.nio.file.Path;

public class CachedPrice {
  static volatile long cachedPrice;

  static long readPrice(Syncline site) {
    try (var connection = site.openConnection();
        var rows = connection.createStatement().executeQuery("SELECT price FROM part")) {
      rows.next();
      return rows.getLong(1);
    } catch (java.sql.SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  public static void main(String[] args) throws Exception {
    try (Syncline site = Syncline.open(Path.of(args[0]))) {
      cachedPrice = readPrice(site);
      site.addListener(new SiteListener() {
        @Override public void onChange(ChangeSet changes) {
          if (changes.getTableNames().contains("part")) cachedPrice = readPrice(site);
        }
      });
      site.startSync();
      site.syncOnce().get();
      Thread.sleep(3000);
      System.out.println(cachedPrice + " " + readPrice(site));
    }
  }
}
"""


def update_in_migration(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE part(id INTEGER PRIMARY KEY, price INTEGER); INSERT INTO part VALUES (1, 100);"
    )
    fleet.add_devices("a")
    # The trigger is a same-row transform. With a subquery, the same change replicates as edits.
    fleet.publish_migration(
        f"UPDATE part SET price = {'(SELECT max(price) FROM part)' if is_control else 'price'} + 10;"
    )
    source_file = fleet.root / "CachedPrice.java"
    source_file.write_text(SOURCE)
    command = ["java", "-cp", f"{LAUNCHER.resolve().parent}/build/runtime/lib/*", source_file, fleet.root / "a"]
    prices = subprocess.check_output(command, text=True, timeout=120).split()
    check_equal(prices, ["110", "110"], "the cached and the stored price")


run_scenario(update_in_migration)
