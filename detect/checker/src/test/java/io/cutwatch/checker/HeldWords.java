package io.cutwatch.checker;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import org.agrona.collections.Int2IntHashMap;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.commons.support.ReflectionSupport;

/** Weighs the arrays of words that a checker keeps alive, which are most of its heap. */
final class HeldWords {
  private static final Map<Class<?>, List<Field>> FIELDS = new ConcurrentHashMap<>();

  private HeldWords() {}

  static long bytesOf(ScriptedRun run) {
    return weigh(run, held -> held instanceof long[] words ? (long) Long.BYTES * words.length : 0);
  }

  /** The arrays of bytes instead. */
  static long buffersOf(ScriptedRun run) {
    return weigh(run, held -> held instanceof byte[] bytes ? bytes.length : 0);
  }

  /** The arrays of ints instead. */
  static long intsOf(ScriptedRun run) {
    return weigh(run, held -> held instanceof int[] ints ? (long) Integer.BYTES * ints.length : 0);
  }

  /** The tables of maps from ints to ints instead. */
  static long intMapsOf(ScriptedRun run) {
    return weigh(
        run, held -> held instanceof Int2IntHashMap map ? 2L * Integer.BYTES * map.capacity() : 0);
  }

  private static long weigh(ScriptedRun run, ToLongFunction<Object> weight) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    seen.addAll(List.of(run, run.scratch));
    Deque<Object> left = new ArrayDeque<>(List.of(run.checker));
    long bytes = 0;
    while (!left.isEmpty()) {
      Object next = left.pop();
      bytes += weight.applyAsLong(next);
      referents(next).stream().filter(Objects::nonNull).filter(seen::add).forEach(left::push);
    }
    return bytes;
  }

  private static Collection<?> referents(Object holder) {
    if (holder instanceof Object[] array) {
      return Arrays.asList(array);
    }
    if (holder.getClass().getName().startsWith("io.cutwatch")) {
      return FIELDS.computeIfAbsent(holder.getClass(), HeldWords::referencesOf).stream()
          .map(field -> ReflectionSupport.tryToReadFieldValue(field, holder).toOptional())
          .flatMap(Optional::stream)
          .toList();
    }
    if (holder instanceof Map<?, ?> map) {
      return map.values();
    }
    return holder instanceof Collection<?> items ? items : List.of();
  }

  private static List<Field> referencesOf(Class<?> type) {
    return ReflectionSupport.findFields(
        type, HeldWords::isReference, HierarchyTraversalMode.TOP_DOWN);
  }

  private static boolean isReference(Field field) {
    return !Modifier.isStatic(field.getModifiers())
        && !field.getType().isPrimitive()
        && field.getDeclaringClass().getName().startsWith("io.cutwatch");
  }
}
