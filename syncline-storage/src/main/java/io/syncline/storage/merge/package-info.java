/** Seals the outbox into batches, and merges batches and snapshots into the tables. */
package io.syncline.storage.merge;
