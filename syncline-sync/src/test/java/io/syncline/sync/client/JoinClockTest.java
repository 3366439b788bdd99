package io.syncline.sync.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.time.Clock;
import io.syncline.sync.bootstrap.BootstrapOptions;
import io.syncline.sync.bootstrap.SiteBootstrapper;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.enrollment.EnrollmentRequest;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.transport.NettyRuntime;
import io.syncline.sync.wire.ClockSkewException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JoinClockTest {
  private record OffsetClock(long offsetMillis) implements Clock {
    @Override
    public long getEpochMillis() {
      return SYSTEM.getEpochMillis() + offsetMillis;
    }

    @Override
    public long getMonotonicNanos() {
      return SYSTEM.getMonotonicNanos();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {2, -2})
  void refusesJoinWithSkewedClock(long offsetHours, @TempDir Path root) throws Exception {
    try (LoopbackFleet fleet = new LoopbackFleet(root, SyncSettings.DEFAULT);
        NettyRuntime runtime = new NettyRuntime(1)) {
      CredentialsFile credentials =
          Futures.awaitResult(
                  new Headquarters(fleet.createEnvironment(), fleet.getHeadquarters())
                      .enrollSites(
                          List.of(new EnrollmentRequest("laptop", Role.DEVICE)),
                          List.of(fleet.getHeadquartersNode().getAddress())))
              .get(0);
      Environment environment =
          runtime.createEnvironment(new OffsetClock(TimeUnit.HOURS.toMillis(offsetHours)));
      Path directory = root.resolve("laptop");

      assertThatThrownBy(
              () ->
                  Futures.awaitResult(
                      SiteBootstrapper.bootstrapSite(
                          environment, directory, credentials, BootstrapOptions.DEFAULT)))
          .isInstanceOf(ClockSkewException.class)
          .hasMessageContaining(offsetHours > 0 ? "ahead of" : "behind");
      assertThat(directory).doesNotExist();
    }
  }
}
