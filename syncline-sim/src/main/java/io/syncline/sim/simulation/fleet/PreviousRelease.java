package io.syncline.sim.simulation.fleet;

import io.syncline.sync.files.FileFailures;
import io.syncline.sync.security.Role;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Executable;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The classes of an installed release 0.5.0, which run beside this release's in one simulation. The
 * two share the libraries and the types of the network, and nothing else. Thread-safe.
 */
public final class PreviousRelease extends URLClassLoader {
  private static final String PACKAGE_PREFIX = "io.syncline.";
  private static final Pattern SHARED_CLASS_NAME =
      Pattern.compile(
          "core\\.(SynclineException|time\\.Uptime)|sync\\.security\\..*|sync\\.runtime\\.(?!Environment$).*");

  /** Takes the directory that contains the release's {@code bin} and {@code lib}. */
  public PreviousRelease(Path homeDirectory) {
    super(listJars(homeDirectory.resolve("lib")), PreviousRelease.class.getClassLoader());
  }

  /** Creates a newly joined fleet in {@code directory}, with the release's own simulator. */
  public void createFleet(
      Path directory, String schemaSql, String insertSql, Map<String, Role> rolesByName) {
    Object fleet =
        createInstance(
            "sim.simulation.fleet.SimulatedFleet",
            directory,
            0L,
            readConstant("sync.protocol.SyncSettings", "DEFAULT"));
    try {
      Object replica = callMethod(callMethod(fleet, "createHeadquarters", schemaSql), "getReplica");
      callMethod(callMethod(replica, "getDatabase"), "executeScript", insertSql);
      rolesByName.forEach(
          (name, role) -> {
            Object site = callMethod(fleet, "addSite", name, role);
            if (!role.isDepot()) {
              callMethod(
                  fleet,
                  "awaitResult",
                  callMethod(site, "sync", Array.newInstance(site.getClass(), 0)));
            }
          });
    } finally {
      callMethod(fleet, "close");
    }
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith(PACKAGE_PREFIX)
        || SHARED_CLASS_NAME.matcher(name.substring(PACKAGE_PREFIX.length())).matches()) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded != null ? loaded : findClass(name);
  }

  /** Returns {@code environment} under the release's interfaces of the same names. */
  Object adaptEnvironment(ProcessEnvironment environment) {
    Class<?>[] interfaces = {
      loadType("sync.runtime.Environment"),
      loadType("core.time.Clock"),
      loadType("pages.sqlite.CommitObserver")
    };
    return Proxy.newProxyInstance(
        this,
        interfaces,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "getClock" -> proxy;
              case "configureReplica", "watchFiles" ->
                  InvocationHandler.invokeDefault(proxy, method, arguments);
              case "createStorageExecutors" ->
                  callMethod(
                      readConstant("storage.merge.StorageExecutors", "DIRECT"),
                      "withCheckpointExecutor",
                      environment.createSerialExecutor("checkpoint"));
              default ->
                  callMethod(
                      environment, method.getName(), arguments == null ? new Object[0] : arguments);
            });
  }

  Object createInstance(String className, Object... arguments) {
    return callReflectively(
        () ->
            selectOverload(Stream.of(loadType(className).getConstructors()), arguments)
                .newInstance(arguments));
  }

  Object readConstant(String className, String fieldName) {
    return callReflectively(() -> loadType(className).getField(fieldName).get(null));
  }

  Object callStaticMethod(String className, String methodName, Object... arguments) {
    return callReflectively(
        () -> findMethod(loadType(className), methodName, arguments).invoke(null, arguments));
  }

  /** A void method returns true. */
  static Object callMethod(Object target, String methodName, Object... arguments) {
    return callReflectively(
        () -> findMethod(target.getClass(), methodName, arguments).invoke(target, arguments));
  }

  private static Method findMethod(Class<?> type, String name, Object[] arguments) {
    return selectOverload(
        Stream.of(type.getMethods()).filter(method -> method.getName().equals(name)), arguments);
  }

  private static <T extends Executable> T selectOverload(Stream<T> overloads, Object[] arguments) {
    return overloads
        .filter(overload -> overload.getParameterCount() == arguments.length)
        .findFirst()
        .orElseThrow();
  }

  private Class<?> loadType(String className) {
    return (Class<?>) callReflectively(() -> loadClass(PACKAGE_PREFIX + className));
  }

  private static Object callReflectively(ReflectiveCall call) {
    try {
      return Objects.requireNonNullElse(call.runCall(), true);
    } catch (ReflectiveOperationException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException("cannot call the previous release", e);
    }
  }

  private interface ReflectiveCall {
    @Nullable Object runCall() throws ReflectiveOperationException;
  }

  private static URL[] listJars(Path libraryDirectory) {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(libraryDirectory, "syncline-*.jar")) {
      List<URL> jars = new ArrayList<>();
      for (Path file : files) {
        jars.add(file.toRealPath().toUri().toURL());
      }
      return jars.toArray(URL[]::new);
    } catch (IOException e) {
      throw FileFailures.describeFailure("read", libraryDirectory, e);
    }
  }
}
