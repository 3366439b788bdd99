/** A device's side of sync: rounds, failover and watching. */
@NullMarked
package io.syncline.sync.client;

import org.jspecify.annotations.NullMarked;
