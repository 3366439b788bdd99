/** Views, digests and write histories that describe a replica. */
@NullMarked
package io.syncline.storage.report;

import org.jspecify.annotations.NullMarked;
