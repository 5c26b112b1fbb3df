package io.cutwatch.kafka;

import io.cutwatch.probe.Probe;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.jspecify.annotations.Nullable;

/** A record's stamp, which can be kept without the record and is accepted once. Thread-safe. */
final class RecordStamp {
  private final Probe probe;
  private final byte @Nullable [] bytes;
  private final @Nullable UnstampedCommits commit;
  private boolean accepted;

  /**
   * @param awaited null unless the consumer waits for commits
   */
  RecordStamp(Probe probe, Headers headers, @Nullable UnstampedCommits awaited) {
    Header stamp = headers.lastHeader(Probe.STAMP_HEADER);
    this.probe = probe;
    this.bytes = stamp == null ? null : stamp.value();
    this.commit = headers.lastHeader(StampingInterceptor.IN_TRANSACTION) == null ? null : awaited;
  }

  /** No thread gets past this while another is still accepting the stamp. */
  synchronized void accept() {
    if (!accepted) {
      accepted = true;
      probe.accept(bytes);
      if (commit != null && (bytes == null || !probe.isOfAnotherRun(bytes))) {
        commit.hear();
      }
    }
  }
}
