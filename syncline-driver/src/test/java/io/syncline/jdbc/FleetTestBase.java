package io.syncline.jdbc;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test its own fleet. */
abstract class FleetTestBase {
  static final String INSERT = "INSERT INTO work_order(title) VALUES('pump')";
  static final String SELECT_IDS = "SELECT id FROM work_order ORDER BY id";

  @TempDir Path root;
  TestFleet fleet;
  String url;

  @BeforeEach
  void createFleet() {
    fleet = new TestFleet(root);
    url = "jdbc:syncline:" + fleet.getHeadquartersDirectory();
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }
}
