/** Issues the records that only headquarters may sign. */
@NullMarked
package io.syncline.sync.enrollment;

import org.jspecify.annotations.NullMarked;
