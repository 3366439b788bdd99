package io.syncline.jdbc.spring;

import io.syncline.jdbc.SynclineDriver;
import org.jspecify.annotations.Nullable;
import org.springframework.context.ApplicationContextInitializer;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.core.env.ConfigurableEnvironment;
import org.springframework.core.env.PropertySource;

/**
 * Gives each {@code driver-class-name} property a default if the {@code url} beside it is a
 * Syncline URL. Spring Boot infers the driver only for a fixed list of databases.
 */
public final class DriverClassInitializer
    implements ApplicationContextInitializer<ConfigurableApplicationContext> {
  private static final String DRIVER_SUFFIX = ".driver-class-name";

  @Override
  public void initialize(ConfigurableApplicationContext context) {
    ConfigurableEnvironment environment = context.getEnvironment();
    environment
        .getPropertySources()
        .addLast(
            new PropertySource<Object>("syncline") {
              @Override
              public @Nullable Object getProperty(String name) {
                return name.endsWith(DRIVER_SUFFIX)
                        && new SynclineDriver()
                            .acceptsURL(
                                environment.getProperty(name.replace(DRIVER_SUFFIX, ".url")))
                    ? SynclineDriver.class.getName()
                    : null;
              }
            });
  }
}
