/** The entry point of the benchmarks. */
@NullMarked
package io.syncline.sim;

import org.jspecify.annotations.NullMarked;
