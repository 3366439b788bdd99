/** Installs a snapshot or a staged replica in a live replica, in one commit. */
@NullMarked
package io.syncline.storage.rebuild.load;

import org.jspecify.annotations.NullMarked;
