package io.cutwatch.audit;

/** Something that goes on beside a scenario's faults, from the run's start to its verdicts. */
interface Companion {
  void runStarted() throws Exception;

  default void beforeFinish() throws Exception {}

  default void afterVerdicts() throws Exception {}
}
