package io.cutwatch.kafka;

import io.cutwatch.probe.Probe;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;

/** What a process's consumers have heard, and its probe is told of before its next use. */
record PendingNews(UnreadRecords unread, UnstampedCommits commits) {
  /** A copy can outlive its consumer, so each probe has one of these, and keeps it alive. */
  private static final Map<Probe, WeakReference<PendingNews>> OF_PROBE = new WeakHashMap<>();

  static PendingNews of(Probe probe) {
    synchronized (OF_PROBE) {
      WeakReference<PendingNews> known = OF_PROBE.get(probe);
      PendingNews news = known == null ? null : known.get();
      if (news == null) {
        news = new PendingNews(new UnreadRecords(), new UnstampedCommits(probe));
        probe.beforeEachUse(news::tell);
        OF_PROBE.put(probe, new WeakReference<>(news));
      }
      return news;
    }
  }

  /** The records come first, since to accept one can be to hear of its commit. */
  private void tell() {
    unread.acceptAll();
    commits.recordAnyGap();
  }
}
