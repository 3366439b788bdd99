package io.syncline.storage.merge;

/**
 * How much to merge in one call.
 *
 * @param maxEditCount a call may exceed it only with a single batch
 * @param isContended whether an application is writing
 */
public record MergeBudget(long maxEditCount, boolean isContended) {}
