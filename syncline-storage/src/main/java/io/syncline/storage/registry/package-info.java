/** The list of a replica's components. */
package io.syncline.storage.registry;
