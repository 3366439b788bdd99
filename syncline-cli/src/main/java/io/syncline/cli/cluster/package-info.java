/** A fleet on one machine, with one process per node. */
package io.syncline.cli.cluster;
