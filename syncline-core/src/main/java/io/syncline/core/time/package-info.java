/** The injected clock. */
@NullMarked
package io.syncline.core.time;

import org.jspecify.annotations.NullMarked;
