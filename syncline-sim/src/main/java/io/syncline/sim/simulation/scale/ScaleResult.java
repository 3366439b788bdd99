package io.syncline.sim.simulation.scale;

/**
 * The traffic of one large run, in frame bytes without TLS. A figure "per batch" is what one depot
 * receives from other depots for each batch that any device pushes.
 *
 * @param crossingsPerEntry how often a stream entry enters a depot other than its author
 * @param idleBytesPerSecond what one depot receives while nothing is written
 * @param streamCount the entries of the largest version vector
 * @param helloBytes the largest Hello of a device, which holds its vector
 * @param convergenceMillis virtual time from the end of the last round until every depot has
 *     applied everything
 */
public record ScaleResult(
    int depotCount,
    int deviceCount,
    boolean isFullMesh,
    int maxNeighborCount,
    double crossingsPerEntry,
    double rangeBytesPerBatch,
    double announcementBytesPerBatch,
    double statusBytesPerBatch,
    double idleBytesPerSecond,
    int streamCount,
    int helloBytes,
    int welcomeBytes,
    long convergenceMillis) {}
