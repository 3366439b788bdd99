/** The names and ids of partitions, and the set of them that a site holds. */
package io.syncline.core.partition;
