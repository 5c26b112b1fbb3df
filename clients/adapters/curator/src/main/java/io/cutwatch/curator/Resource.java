package io.cutwatch.curator;

/** What a recipe guards: its path, and the flag that says that this process holds it. */
final class Resource {
  private final String path;
  private final ReleaseStamps stamps;
  private final HoldCounts.Key flag;
  private final HoldCounts counts;

  Resource(String path, ReleaseStamps stamps, HoldCounts.Key flag, HoldCounts counts) {
    this.path = path;
    this.stamps = stamps;
    this.flag = flag;
    this.counts = counts;
  }

  /** Call this once ZooKeeper has granted the resource, before the application is told. */
  Hold acquired() {
    Hold hold = new Hold(stamps.accept(path));
    counts.add(flag);
    return hold;
  }

  /** One grant of the resource. Its callers make one call at a time. */
  final class Hold {
    private final ReleaseStamps.Accepted accepted;
    private boolean raised = true;

    private Hold(ReleaseStamps.Accepted accepted) {
      this.accepted = accepted;
    }

    void lowerFlag() {
      if (raised) {
        raised = false;
        counts.remove(flag);
      }
    }

    /** Call this before the recipe deletes its node, so that the next holder finds the stamp. */
    void release() {
      lowerFlag();
      stamps.leave(path, accepted);
    }
  }
}
