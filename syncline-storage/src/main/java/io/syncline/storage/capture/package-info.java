/**
 * The generated triggers that record local writes and enforce UNIQUE, and the outbox that they
 * fill.
 */
package io.syncline.storage.capture;
