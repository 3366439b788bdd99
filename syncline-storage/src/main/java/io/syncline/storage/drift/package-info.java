/** Repairs local changes of the replicated schema, and recovers the writes that capture missed. */
@NullMarked
package io.syncline.storage.drift;

import org.jspecify.annotations.NullMarked;
