/**
 * The parts of the data protocol that devices and depots share. Classes are confined to the node's
 * event loop unless they say otherwise; blocking work runs on a {@link StorageWorker}.
 */
package io.syncline.sync.protocol;
