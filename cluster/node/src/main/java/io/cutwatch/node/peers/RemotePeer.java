package io.cutwatch.node.peers;

import io.cutwatch.api.HttpNode;
import io.cutwatch.checker.base.Needs;
import io.cutwatch.ledger.Codec;
import io.cutwatch.model.Insight;
import io.cutwatch.model.WatchProgress;
import io.cutwatch.node.checkpoints.Lender;
import io.cutwatch.node.checkpoints.Loan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;

/** Another node's answers, over HTTP. {@code PeerRoutes} is the other end. */
public final class RemotePeer implements Peer {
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
  public Loan offer(Job job) {
    return get(Loan.class, job.target("/peer/loan"), Lender.PATIENCE.plus(SILENCE));
  }

  @Override
  public byte[] pages(Job job, long edition, long offset) {
    return get(byte[].class, job.target("/peer/pages", "edition", edition, "offset", offset));
  }

  @Override
  public List<WatchProgress> progress(String run) {
    byte[] packed = get(byte[].class, HttpNode.target("/peer/progress", "run", run));
    return List.of(Codec.decode(packed, WatchProgress[].class));
  }

  @Override
  public List<Held> histories(String run) {
    return List.of(get(Held[].class, HttpNode.target("/peer/histories", "run", run)));
  }

  @Override
  public List<Needs.Hold> holds(String run) {
    return List.of(get(Needs.Hold[].class, HttpNode.target("/peer/holds", "run", run)));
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
