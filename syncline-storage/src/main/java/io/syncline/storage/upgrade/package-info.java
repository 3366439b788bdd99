/** Repairs the keys that earlier releases replicated with another type. */
@NullMarked
package io.syncline.storage.upgrade;

import org.jspecify.annotations.NullMarked;
