/** The batch, the unit of replication: its encoding, construction and validation. */
package io.syncline.core.batch;
