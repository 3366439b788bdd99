/** The triggers that capture edits, assign keys and enforce UNIQUE constraints. */
@NullMarked
package io.syncline.storage.capture;

import org.jspecify.annotations.NullMarked;
