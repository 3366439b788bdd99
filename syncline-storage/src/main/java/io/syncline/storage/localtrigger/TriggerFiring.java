package io.syncline.storage.localtrigger;

/**
 * One execution of a local trigger.
 *
 * @param rowKey the key of the changed row as comma-separated SQL literals, or {@link #ANY_ROW}
 */
record TriggerFiring(String triggerName, String tableName, String rowKey) {
  static final String ANY_ROW = "*";

  /** Returns this firing in a trial run. No trigger has the resulting name. */
  TriggerFiring inTrialRun() {
    return new TriggerFiring("_syncline_trial_" + triggerName, tableName, rowKey);
  }

  TriggerFiring withAnyRow() {
    return new TriggerFiring(triggerName, tableName, ANY_ROW);
  }
}
