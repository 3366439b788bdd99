package io.syncline.pages.sqlite;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import org.sqlite.core.NativeDB;

/**
 * Reaches sqlite-jdbc's package-private bind calls. Its JDBC layer cannot bind text as exact bytes,
 * and boxes and copies every parameter.
 */
final class NativeStatements {
  static final MethodHandle BIND_NULL = findBindMethod("bind_null");
  static final MethodHandle BIND_LONG = findBindMethod("bind_long", long.class);
  static final MethodHandle BIND_DOUBLE = findBindMethod("bind_double", double.class);
  static final MethodHandle BIND_TEXT = findBindMethod("bind_text_utf8", byte[].class);
  static final MethodHandle BIND_BLOB = findBindMethod("bind_blob", byte[].class);

  private static final MethodHandle ERROR_MESSAGE =
      findMethod("errmsg", MethodType.methodType(String.class));

  private NativeStatements() {}

  static String getErrorMessage(NativeDB database) {
    try {
      return (String) ERROR_MESSAGE.invokeExact(database);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot read SQLite's error message", e);
    }
  }

  private static MethodHandle findBindMethod(String name, Class<?>... valueTypes) {
    return findMethod(
        name,
        MethodType.methodType(int.class, long.class, int.class).appendParameterTypes(valueTypes));
  }

  private static MethodHandle findMethod(String name, MethodType type) {
    try {
      return MethodHandles.privateLookupIn(NativeDB.class, MethodHandles.lookup())
          .findVirtual(NativeDB.class, name, type);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(
          "unsupported sqlite-jdbc version: NativeDB." + name + " is not accessible", e);
    }
  }
}
