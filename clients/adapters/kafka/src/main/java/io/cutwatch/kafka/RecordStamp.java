package io.cutwatch.kafka;

import io.cutwatch.probe.Probe;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.jspecify.annotations.Nullable;

/** A record's stamp, which can be kept without the record and is accepted once. Thread-safe. */
final class RecordStamp {
  private final Probe probe;
  private final byte @Nullable [] bytes;
  private final boolean followsCommit;
  private boolean accepted;

  RecordStamp(Probe probe, Headers headers, boolean waitsForCommits) {
    Header stamp = headers.lastHeader(Probe.STAMP_HEADER);
    this.probe = probe;
    this.bytes = stamp == null ? null : stamp.value();
    this.followsCommit =
        waitsForCommits && headers.lastHeader(StampingInterceptor.IN_TRANSACTION) != null;
  }

  /** No thread gets past this while another is still accepting the stamp. */
  synchronized void accept() {
    if (!accepted) {
      accepted = true;
      probe.accept(bytes);
      if (followsCommit) {
        probe.acceptText(null); // The commit, which let this record through, had no stamp.
      }
    }
  }
}
