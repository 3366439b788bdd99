package io.syncline.sim.bench.workload;

/** A site that writes {@code editCount} edits under one schema version. */
public record Author(int siteId, int schemaVersion, int editCount, EditMix mix) {}
