package io.syncline.core.schema;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Shares one immutable value per key, for as long as it is reachable elsewhere. Thread-safe. */
public final class WeakInterner<K, V> {
  private final Map<K, WeakReference<V>> valuesByKey = new WeakHashMap<>();
  private final Function<V, K> keyGetter;

  /** {@code keyGetter} must return an object that the value retains. */
  public WeakInterner(Function<V, K> keyGetter) {
    this.keyGetter = keyGetter;
  }

  public synchronized V getOrCreateValue(K key, Supplier<V> factory) {
    WeakReference<V> reference = valuesByKey.get(key);
    V value = reference == null ? null : reference.get();
    if (value == null) {
      value = factory.get();
      valuesByKey.remove(key); // put would keep the earlier key object.
      valuesByKey.put(keyGetter.apply(value), new WeakReference<>(value));
    }
    return value;
  }
}
