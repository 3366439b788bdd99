/** The batches that a replica stores: sealed, applied and held ones, and dropped values. */
package io.syncline.storage.batch;
