/** API: a replica's status and constraint violations. */
@NullMarked
package io.syncline.storage.inspect;

import org.jspecify.annotations.NullMarked;
