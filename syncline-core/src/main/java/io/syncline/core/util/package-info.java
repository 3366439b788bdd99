/** Locale-independent formatting and the release number. */
@NullMarked
package io.syncline.core.util;

import org.jspecify.annotations.NullMarked;
