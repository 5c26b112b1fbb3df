package io.cutwatch.agent.flags;

/** Is told on both sides of each change that a rule makes. */
public interface ChangeListener {
  ChangeListener NONE = new ChangeListener() {};

  default void beforeChange() {}

  default void afterChange() {}
}
