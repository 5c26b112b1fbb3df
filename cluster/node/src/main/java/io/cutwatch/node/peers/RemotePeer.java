package io.cutwatch.node.peers;

import io.cutwatch.api.HttpNode;
import io.cutwatch.api.Timing;
import io.cutwatch.ledger.Codec;
import io.cutwatch.model.Insight;
import io.cutwatch.model.WatchProgress;
import io.cutwatch.node.snapshots.Lender;
import io.cutwatch.node.snapshots.Offer;
import io.cutwatch.store.bytes.Copy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Another node's answers, over HTTP. {@code PeerRoutes} is the other end. */
public final class RemotePeer implements Peer, SnapshotSource {
  private static final Duration SILENCE = Duration.ofSeconds(2);

  private final HttpNode node;

  public RemotePeer(HttpNode node) {
    this.node = node;
  }

  @Override
  public NodeHealth health() {
    return get(NodeHealth.class, "/peer/health");
  }

  @Override
  public Inventory inventory() {
    return get(Inventory.class, "/peer/inventory");
  }

  @Override
  public Index index(Job job) {
    return get(Index.class, job.target("/peer/index"));
  }

  @Override
  public Insight explain(Job job, Question question) {
    String target = question.target("/peer/explain", job);
    return get(Insight.class, target, Question.PATIENCE.plus(SILENCE));
  }

  @Override
  public List<Explained> explainAll(Job job, List<Long> detections) {
    String numbers = detections.stream().map(String::valueOf).collect(Collectors.joining(","));
    String target = job.target("/peer/explain-all", "detections", numbers);
    return List.of(get(Explained[].class, target, Question.PATIENCE_FOR_EVIDENCE.plus(SILENCE)));
  }

  @Override
  public Offer offer(Job job) {
    return get(Offer.class, job.target("/peer/offer"), Lender.PATIENCE.plus(SILENCE));
  }

  @Override
  public SnapshotSource snapshots() {
    return this;
  }

  @Override
  public Offer offerAfter(Job job, long kept) {
    return Codec.decode(getBytes(job.target("/peer/offer-after", "kept", kept)), Offer.class);
  }

  @Override
  public byte[] chunk(Job job, long lease, long offset) {
    return getBytes(job.target("/peer/chunk", "lease", lease, "offset", offset));
  }

  @Override
  public void endLease(Job job, long lease) {
    getBytes(job.target("/peer/end-lease", "lease", lease));
  }

  private byte[] getBytes(String target) {
    try {
      return node.getBytes(target, SILENCE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public @Nullable Survey survey(Job job, SurveyTerms terms) {
    String target =
        job.target(
            "/peer/survey",
            "base",
            terms.base(),
            "last_watch",
            terms.lastWatchId(),
            "gone_after",
            terms.goneAfterMicros(),
            "least_forgotten",
            terms.leastForgotten());
    byte[] packed = get(byte[].class, target, Survey.PATIENCE.plus(SILENCE));
    return packed.length == 0 ? null : Codec.decode(packed, Survey.class);
  }

  @Override
  public List<WatchProgress> progress(String run) {
    byte[] packed = get(byte[].class, HttpNode.target("/peer/progress", "run", run));
    return List.of(Codec.decode(packed, WatchProgress[].class));
  }

  @Override
  public List<Timing> timings(String run) {
    return List.of(get(Timing[].class, HttpNode.target("/peer/timings", "run", run)));
  }

  @Override
  public List<Held> histories(String run) {
    return List.of(get(Held[].class, HttpNode.target("/peer/histories", "run", run)));
  }

  @Override
  public List<Copy> copies(String run) {
    return List.of(get(Copy[].class, HttpNode.target("/peer/copies", "run", run)));
  }

  @Override
  public Upkeep upkeep(String run) {
    return get(Upkeep.class, HttpNode.target("/peer/upkeep", "run", run));
  }

  @Override
  public byte[] read(String run, long history, long offset, int length) {
    try {
      return node.readHistory("/peer/history", run, history, offset, length, SILENCE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private <T> T get(Class<T> type, String target) {
    return get(type, target, SILENCE);
  }

  private <T> T get(Class<T> type, String target, Duration silence) {
    try {
      return node.get(type, target, silence);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
