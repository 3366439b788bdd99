package io.syncline.cli.cluster;

import org.jspecify.annotations.Nullable;

/**
 * A site of a local cluster, and its latest process.
 *
 * @param address the {@code HOST:PORT} of a depot that has listened; null for a device
 */
public record ClusterNode(String name, @Nullable String address, NodeProcess process) {}
