package io.syncline.sim.checker;

import java.io.IOException;
import java.util.List;

/** Operates one site through a run. */
interface SiteDriver {
  /** Creates the site if it must exist before the load starts. */
  void setUpSite() throws Exception;

  /** Returns the tasks, one thread each, that end once the site has recorded its last audit. */
  List<Task> listTasks();

  /** Keeps the site available to the others after its tasks have ended. */
  void keepRunning() throws IOException;

  /** Work that ends with an exception when its thread is interrupted. */
  interface Task {
    void runTask() throws Exception;
  }
}
