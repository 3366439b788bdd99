/** Migrations and their encoding. */
@NullMarked
package io.syncline.core.migration;

import org.jspecify.annotations.NullMarked;
