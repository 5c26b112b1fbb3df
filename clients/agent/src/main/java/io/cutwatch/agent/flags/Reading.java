package io.cutwatch.agent.flags;

import io.cutwatch.agent.rules.Operand;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gets an operand's value. Each step is looked up in the class of the object that it meets. */
final class Reading {
  private static final ClassValue<Boolean> HAS_OWN_TEXT =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          try {
            return type.getMethod("toString").getDeclaringClass() != Object.class;
          } catch (NoSuchMethodException e) {
            throw new IllegalStateException(e);
          }
        }
      };

  private final Operand operand;
  private final int argument;
  private final boolean startsAtThis;
  private final List<Step> steps;

  /**
   * @param opener opens a class's package to the agent
   */
  Reading(Operand operand, Consumer<Class<?>> opener) {
    this.operand = operand;
    argument = operand.argument();
    startsAtThis = operand.startsAt(Operand.THIS);
    steps = operand.steps().stream().map(name -> new Step(name, opener)).toList();
  }

  /** A path that meets null is null. */
  @Nullable Object in(Scene scene) throws ReflectiveOperationException {
    if (!operand.isPath()) {
      return operand.root();
    }
    Object value =
        argument > 0
            ? scene.arguments()[argument - 1]
            : startsAtThis ? scene.self() : scene.outcome();
    for (int i = 0; i < steps.size() && value != null; i++) {
      value = steps.get(i).from(value);
    }
    return value;
  }

  long numberIn(Scene scene) throws ReflectiveOperationException {
    Object value = in(scene);
    if (value instanceof Long || value instanceof Integer) {
      return ((Number) value).longValue();
    }
    try {
      return Long.parseLong(String.valueOf(value));
    } catch (NumberFormatException e) {
      throw new ReflectiveOperationException(operand + " is no whole number, but " + value, e);
    }
  }

  /** A constant of an enum is its name, whatever its {@code toString} says. */
  @Nullable Object spelledIn(Scene scene) throws ReflectiveOperationException {
    Object value = in(scene);
    return value instanceof Enum<?> constant ? constant.name() : value;
  }

  /** The text that {@code Object} gives would differ between processes, and so never match. */
  Object keyPartIn(Scene scene) throws ReflectiveOperationException {
    Object part = Objects.requireNonNullElse(spelledIn(scene), "null");
    if (!(part instanceof byte[]) && !HAS_OWN_TEXT.get(part.getClass())) {
      throw new ReflectiveOperationException(
          operand + " is no key, since " + part.getClass().getTypeName() + " has no toString");
    }
    return part;
  }

  private static final class Step extends ClassValue<Object> {
    private final String spelling;
    private final Consumer<Class<?>> opener;

    Step(String spelling, Consumer<Class<?>> opener) {
      this.spelling = spelling;
      this.opener = opener;
    }

    @Nullable Object from(Object owner) throws ReflectiveOperationException {
      Object member = get(owner.getClass());
      if (member instanceof Field field) {
        return field.get(owner);
      }
      if (member instanceof Method method) {
        return method.invoke(owner);
      }
      if (owner.getClass().isArray() && spelling.equals("length")) {
        return Array.getLength(owner);
      }
      throw new ReflectiveOperationException(owner.getClass().getName() + " has no " + spelling);
    }

    /** The field or the method, or some other object if there is none. */
    @Override
    protected Object computeValue(Class<?> start) {
      for (Class<?> type = start; type != null; type = type.getSuperclass()) {
        AccessibleObject member = declaredBy(type);
        if (member != null) {
          opener.accept(((Member) member).getDeclaringClass());
          member.setAccessible(true);
          return member;
        }
      }
      return spelling;
    }

    private @Nullable AccessibleObject declaredBy(Class<?> type) {
      try {
        return spelling.endsWith("()")
            ? method(type, spelling.substring(0, spelling.length() - 2))
            : type.getDeclaredField(spelling);
      } catch (NoSuchFieldException | NoSuchMethodException e) {
        return null;
      }
    }

    private static Method method(Class<?> type, String name) throws NoSuchMethodException {
      try {
        return type.getMethod(name); // It may be an interface's default.
      } catch (NoSuchMethodException e) {
        return type.getDeclaredMethod(name);
      }
    }
  }
}
