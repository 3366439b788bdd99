package io.syncline.storage.outbox;

import java.util.OptionalLong;

/**
 * Edits that were sealed with corrected wall times.
 *
 * @param errorMillis the largest correction, negative for a slow clock; empty if an earlier release
 *     moved the edits by an unmeasured amount
 * @param isMeasured false if any of the corrections was estimated
 */
public record Restamping(
    long sealMillis, long editCount, OptionalLong errorMillis, boolean isMeasured) {}
