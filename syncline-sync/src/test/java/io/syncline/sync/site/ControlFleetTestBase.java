package io.syncline.sync.site;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a fleet whose headquarters is not serving yet. */
public abstract class ControlFleetTestBase {
  @TempDir protected Path root;
  protected ControlFleet fleet;
  protected ControlNode headquarters;

  @BeforeEach
  void createFleet() {
    fleet = new ControlFleet(root);
    headquarters = fleet.headquarters;
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }
}
