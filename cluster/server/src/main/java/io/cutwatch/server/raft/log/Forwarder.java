package io.cutwatch.server.raft.log;

import io.cutwatch.server.transport.Frame;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Decoder;
import io.cutwatch.wire.Encoder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Sends entries to another node in a few calls at a time, so that a burst of them shares calls and
 * does not take a connection each. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Its callbacks pass every outcome on.
public final class Forwarder {
  public static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final int CALLS_AT_ONCE = 4;
  private static final int CALL_BYTES = 1 << 20;

  private final Rpc rpc;

  /** By node, so that a leader that hangs holds up nothing for its successor. */
  private final Map<Address, Line> lines = new HashMap<>();

  private record Waiting(Request.Append append, CompletableFuture<Void> committed) {}

  private static final class Line {
    final Queue<Waiting> waiting = new ArrayDeque<>();
    int calls;
  }

  public Forwarder(Rpc rpc) {
    this.rpc = rpc;
  }

  /** Completes once the entry is committed. It fails if any entry of its call does. */
  public CompletableFuture<Void> send(Address node, Request.Append append) {
    var item = new Waiting(append, new CompletableFuture<>());
    Line line;
    synchronized (this) {
      line = lines.computeIfAbsent(node, unused -> new Line());
      line.waiting.add(item);
    }
    sendWaiting(node, line);
    return item.committed;
  }

  private void sendWaiting(Address node, Line line) {
    List<Waiting> batch = startCall(line);
    if (batch.isEmpty()) {
      return;
    }
    var body = new Encoder();
    for (Waiting item : batch) {
      UUID request = item.append.request();
      body.number(request.getMostSignificantBits()).number(request.getLeastSignificantBits());
      body.bytes(item.append.entry()).flag(item.append.relay());
    }
    rpc.call(node, new Frame(Frame.Kind.FORWARD, body.toBytes()), PATIENCE)
        .whenComplete(
            (ignored, failure) -> {
              endCall(line);
              for (Waiting item : batch) {
                if (failure == null) {
                  item.committed.complete(null);
                } else {
                  item.committed.completeExceptionally(failure);
                }
              }
              sendWaiting(node, line);
            });
  }

  /** The entries of a call, at its other end. */
  public static List<Request.Append> read(Frame call) {
    List<Request.Append> appends = new ArrayList<>();
    for (var in = new Decoder(call.body()); in.hasMore(); ) {
      appends.add(new Request.Append(new UUID(in.number(), in.number()), in.bytes(), in.flag()));
    }
    return appends;
  }

  private synchronized List<Waiting> startCall(Line line) {
    List<Waiting> batch = new ArrayList<>();
    if (line.calls < CALLS_AT_ONCE && !line.waiting.isEmpty()) {
      line.calls++;
      for (int bytes = 0; bytes < CALL_BYTES && !line.waiting.isEmpty(); ) {
        Waiting next = line.waiting.remove();
        batch.add(next);
        bytes += next.append.entry().length;
      }
    }
    return batch;
  }

  private synchronized void endCall(Line line) {
    line.calls--;
  }
}
