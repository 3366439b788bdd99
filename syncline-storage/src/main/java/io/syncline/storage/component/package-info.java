/**
 * The interfaces through which a feature joins a replica: its tables, its upgrade, and its observer
 * of merges.
 */
package io.syncline.storage.component;
