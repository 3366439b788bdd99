/** Values, keys, timestamps and the conflict rule, {@link RowState#join}. */
package io.syncline.core.row;
