/** The clock and the base exception. No package of this module does I/O. */
package io.syncline.core;
