/** Turns the outbox into batches. */
@NullMarked
package io.syncline.storage.seal;

import org.jspecify.annotations.NullMarked;
