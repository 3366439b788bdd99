/** Messages on a connection: framing, refusals, clock checks and codecs. */
@NullMarked
package io.syncline.sync.wire;

import org.jspecify.annotations.NullMarked;
