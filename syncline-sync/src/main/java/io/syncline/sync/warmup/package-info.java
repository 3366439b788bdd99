/** The synthetic sync by which an idle process compiles its code. */
@NullMarked
package io.syncline.sync.warmup;

import org.jspecify.annotations.NullMarked;
