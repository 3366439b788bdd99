/** The {@link Environment} through which a node gets time, randomness, threads and the network. */
package io.syncline.sync.runtime;
