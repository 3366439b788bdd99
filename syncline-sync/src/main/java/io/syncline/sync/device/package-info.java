/** API: the progress and the result of a sync. */
@NullMarked
package io.syncline.sync.device;

import org.jspecify.annotations.NullMarked;
