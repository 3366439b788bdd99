/** SQL values and their encoding. */
@NullMarked
package io.syncline.core.value;

import org.jspecify.annotations.NullMarked;
