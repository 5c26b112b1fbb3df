package io.cutwatch.properties;

import io.cutwatch.oracle.Step;
import java.util.Set;

/** What goes wrong while a scenario is recorded. The true execution stays the same. */
public interface Faults {
  Faults NONE = step -> Set.of();

  /** Each happens just before its step. */
  enum Fault {
    /** The step, if it is a receive, gets no stamp, or one with a wrong bit. */
    BAD_STAMP,
    SPOOL_FULL,
    SPOOL_FREED,
    /** Nothing of the history from here on reaches the store. */
    CUT_OFF,
    /** Nothing of the history reaches the store at all, and its host never lists it. */
    HOST_LOST
  }

  Set<Fault> before(Step step);

  /** Whether the histories read as live ones, of which a shipper's sightings tell the rest. */
  default boolean live() {
    return false;
  }

  /** The same faults in a live run, which alone has clocks that show real time, or a retention. */
  default Faults inALiveRun() {
    Faults faults = this;
    return new Faults() {
      @Override
      public Set<Fault> before(Step step) {
        return faults.before(step);
      }

      @Override
      public boolean live() {
        return true;
      }

      @Override
      public boolean overChannels() {
        return faults.overChannels();
      }
    };
  }

  /** Whether each live process is killed, and found dead only at the time of its restart or end. */
  default boolean killed() {
    return false;
  }

  /** Whether a death that has its exact time is shipped with the process's last step. */
  default boolean sealsAtOnce() {
    return false;
  }

  /** Whether messages go over ordered connections, on which vector stamps carry differences. */
  default boolean overChannels() {
    return false;
  }

  /** What the store has in place of the rest of a history that was cut off. */
  default byte[] afterCutOff() {
    return new byte[0];
  }

  /** The machine on which a live process runs. */
  default String hostOf(String process) {
    return "host";
  }

  /** The name under which the process opens its probe, which another may share. */
  default String nameOf(String process) {
    return process;
  }
}
