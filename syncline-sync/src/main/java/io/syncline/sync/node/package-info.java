/** Runs a node, and restarts it when its files are replaced. */
@NullMarked
package io.syncline.sync.node;

import org.jspecify.annotations.NullMarked;
