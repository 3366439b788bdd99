/** Schedules a replica's write transactions, and checkpoints and restarts its WAL. */
package io.syncline.pages.wal;
