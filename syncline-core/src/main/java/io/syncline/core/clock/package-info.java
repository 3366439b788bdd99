/** Derives the timestamps of unsealed edits from their wall times and the recorded clock events. */
package io.syncline.core.clock;
