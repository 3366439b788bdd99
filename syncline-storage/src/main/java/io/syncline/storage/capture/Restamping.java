package io.syncline.storage.capture;

import java.util.OptionalLong;

/**
 * Edits that were sealed with timestamps earlier than their wall times.
 *
 * @param errorMillis the largest correction; empty if the error was not measured, so that edits
 *     moved back to the last verified time
 */
public record Restamping(long sealMillis, long editCount, OptionalLong errorMillis) {}
