package io.syncline.sync.integrity;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one run of the content comparison did.
 *
 * @param postponement why the run ended before it had compared everything that was due; else null
 * @param isOverdue whether the site has not completed a pass for a week
 * @param problem the differences that remain, with the remedy; null if there is none
 * @param warnings {@code problem}, recent repairs and other findings about the site's files
 */
public record ComparisonResult(
    long comparedByteCount,
    long repairedRowCount,
    @Nullable String postponement,
    boolean isOverdue,
    @Nullable String problem,
    List<String> warnings) {}
