/** API: the base exception. */
@NullMarked
package io.syncline.core;

import org.jspecify.annotations.NullMarked;
