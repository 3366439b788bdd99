package io.syncline.pages;

import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(StreamingWriter.class)
class StreamOnlineMigrationFuzzTest extends OnlineMigrationFuzzTest {}
