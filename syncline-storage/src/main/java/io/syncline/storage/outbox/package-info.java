/** Reads a site's captured edits, and corrects their timestamps. */
@NullMarked
package io.syncline.storage.outbox;

import org.jspecify.annotations.NullMarked;
