/**
 * The depot: it appends pushed batches to its own stream, serves devices, and gossips with other
 * depots. Everything but the public methods of {@link DepotNode} is confined to the event loop.
 */
package io.syncline.sync.depot;
