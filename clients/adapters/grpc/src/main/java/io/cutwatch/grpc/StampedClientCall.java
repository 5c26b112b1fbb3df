package io.cutwatch.grpc;

import io.cutwatch.grpc.Attempts.Attempt;
import io.cutwatch.probe.Probe;
import io.grpc.Attributes;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The client's end of a call.
 *
 * <p>A call with one request stays here until its half-close, so that one stamp in the headers
 * covers all of it. A stream of requests waits for the server of each attempt to agree to
 * envelopes. Its half-close, and any cancellation, follow a {@link Notice}. A stamp is never a
 * request of its own, which the server's interceptors would count, or make it wait for credit.
 *
 * <p>Notices would triple the cost of a short stream, so a stream too waits, but only for a moment.
 * If it is half-closed by then and all its stamps are equal, it leaves as one request does.
 *
 * <p>Only bytes wait. The call's credentials, the marshaller and the checks for misuse run in the
 * caller's own step, as they do in gRPC.
 */
final class StampedClientCall<Q, R> extends ClientCall<Q, R> {
  private final Probe probe;
  private final MethodDescriptor<Q, R> method;
  private final CallOptions options;
  private final Channel channel;
  private final Executor afterAMoment;
  private final Context context = Context.current();
  private final Context.CancellationListener onContextCancelled = unused -> contextCancelled();
  private final Attempts attempts =
      new Attempts(this::attemptBegan, this::headersLeft, this::attemptEnded);
  private final SentStamps sent = new SentStamps();
  private final ClientCall<Object, Object> wire;
  private final Outbox outbox = new Outbox(this::stepFailed);

  /** While this is set the outbox has one hold, which the question about envelopes will end. */
  private final AtomicBoolean mustAsk = new AtomicBoolean(true);

  /** The stamp in the headers does not cover the requests or the half-close. */
  private volatile boolean streams;

  private volatile byte @Nullable [] streamStartStamp;
  private volatile @Nullable StampedResponses<R> responses;
  private volatile @Nullable Runnable cancelAfterNotice;
  private Metadata headers = new Metadata();
  private final List<Integer> requestsBeforeStart = new ArrayList<>();
  private @Nullable Attempt agreed;

  /** It has a gap already, so no further request waits for a notice to it. */
  private @Nullable Attempt missedAStamp;

  private volatile boolean started;
  private volatile boolean halfClosedOnWire;
  private volatile boolean cancelCalled;
  private volatile boolean halfCloseCalled;

  /** What the listener is to hear, once this end has cancelled the call. */
  private final AtomicReference<@Nullable Status> cancellation = new AtomicReference<>();

  StampedClientCall(
      Probe probe,
      MethodDescriptor<Q, R> method,
      CallOptions options,
      Channel channel,
      Executor afterAMoment) {
    this.probe = probe;
    this.method = method;
    this.options = options;
    this.channel = channel;
    this.afterAMoment = afterAMoment;
    this.streams = !method.getType().clientSendsOneMessage();
    this.wire = newWireCall();
  }

  private boolean isUnary() {
    return method.getType() == MethodDescriptor.MethodType.UNARY;
  }

  /** Keeps the context's values and deadline, but leaves its cancellation to this class. */
  @SuppressWarnings("unchecked")
  private ClientCall<Object, Object> newWireCall() {
    Deadline inherited = context.getDeadline();
    Deadline own = options.getDeadline();
    boolean inherit = inherited != null && (own == null || inherited.isBefore(own));
    Context detached = context.isCancelled() ? context : context.fork();
    Context previous = detached.attach();
    try {
      return channel.newCall(
          isUnary() ? (MethodDescriptor<Object, Object>) method : EnvelopeMarshaller.around(method),
          (inherit ? options.withDeadline(inherited) : options).withStreamTracerFactory(attempts));
    } finally {
      detached.detach(previous);
    }
  }

  @Override
  public void start(Listener<R> listener, Metadata applicationHeaders) {
    headers = applicationHeaders;
    responses = new StampedResponses<>(probe, listener, context, isUnary());
    if (streams) {
      streamStartStamp = probe.stamp();
      Executor when = options.getCredentials() == null ? afterAMoment : Runnable::run;
      when.execute(() -> outbox.now(this::startOnWire));
    }
    context.addListener(onContextCancelled, Runnable::run);
  }

  private StampedResponses<R> responses() {
    return Objects.requireNonNull(responses, "the call has not been started");
  }

  private void startOnWire() {
    if (started) {
      return;
    }
    started = true;
    wire.start(
        new WireListener(),
        Headers.stamped(headers, Objects.requireNonNullElseGet(streamStartStamp, probe::stamp)));
    requestsBeforeStart.forEach(wire::request);
  }

  private void attemptBegan(Attempt attempt, Metadata itsHeaders) {
    if (streams && !halfClosedOnWire && attempt.isSole() && !mustAsk.get()) {
      outbox.hold();
      mustAsk.set(true);
    }
    new CallTag(attempt.id(), isUnary() ? CallTag.Opens.NOTHING : CallTag.Opens.ALL, streams)
        .putIn(itsHeaders, method);
    if (streams) {
      sent.putIn(itsHeaders);
    }
  }

  private void headersLeft() {
    if (mayNeverHearOfReadiness()) {
      afterAMoment.execute(() -> outbox.now(this::askIfHeadersLeft));
    }
  }

  /** A blocking stub runs callbacks only in a read or a write, and a half-close is neither. */
  private boolean mayNeverHearOfReadiness() {
    return streams && halfCloseCalled && options.getExecutor() != null;
  }

  private void askIfHeadersLeft() {
    Attempt to = attempts.sole();
    if (to != null && to.haveHeadersLeft() && mustAsk.getAndSet(false)) {
      askAboutEnvelopes();
    }
  }

  /** A call that has been cancelled must not be retried while its notice is out. */
  private void attemptEnded() {
    Runnable cancelOnWire = cancelAfterNotice;
    if (cancelOnWire != null) {
      afterAMoment.execute(() -> outbox.now(cancelOnWire));
    }
  }

  @Override
  public void request(int messages) {
    outbox.now(
        () -> {
          if (started) {
            wire.request(messages);
          } else {
            requestsBeforeStart.add(messages);
          }
        });
  }

  @Override
  public void setMessageCompression(boolean enabled) {
    outbox.add(() -> wire.setMessageCompression(enabled));
  }

  @Override
  public void sendMessage(Q message) {
    checkStillSending();
    responses().writeSent();
    if (!streams) {
      outbox.add(() -> wire.sendMessage(message));
      return;
    }
    Outgoing.Contents contents;
    try {
      contents = Outgoing.Contents.of(method.getRequestMarshaller(), message);
    } catch (RuntimeException e) {
      cancelWith(Status.CANCELLED.withDescription("Failed to stream message").withCause(e));
      return;
    }
    byte[] stamp = probe.stamp();
    startUnlessCovered(stamp);
    inTurn(stamp, number -> sendInTurn(number, contents, stamp));
  }

  private void checkStillSending() {
    if (cancelCalled || halfCloseCalled) {
      throw new IllegalStateException("call was " + (cancelCalled ? "cancelled" : "half-closed"));
    }
  }

  /**
   * Gives a step its number. An attempt holds the outbox before it lists the stamps in its headers,
   * so a step is either in that list, or waits for the attempt's server.
   */
  private void inTurn(byte[] stamp, LongConsumer step) {
    outbox.add(
        () -> {
          long number = sent.add(stamp);
          outbox.continueWith(() -> step.accept(number));
        });
  }

  private void sendInTurn(long number, Outgoing.Contents contents, byte[] stamp) {
    Attempt to = agreed;
    if (to == null || !to.isSole()) {
      wire.sendMessage(contents.bare());
      return;
    }
    long size = contents.sizeWith(stamp);
    if (!contents.mayNotFitWith(stamp) || !to.room().isUnknownFor(size)) {
      sendWithStamp(to, number, contents, stamp);
      return;
    }
    announce(
        to,
        new Notice(Notice.Kind.SEND_ENVELOPES, to.id(), 0, new byte[(int) size]),
        arrived -> {
          to.room().learn(size, arrived);
          sendWithStamp(to, number, contents, stamp);
        });
  }

  private void sendWithStamp(Attempt to, long number, Outgoing.Contents contents, byte[] stamp) {
    long size = contents.sizeWith(stamp);
    boolean mayNotFit = contents.mayNotFitWith(stamp) || to.room().isOverClientsLimit(size);
    if (!mayNotFit || to.room().holds(size)) {
      wire.sendMessage(contents.enclosed(stamp, to::isSole));
    } else if (to.equals(missedAStamp)) {
      wire.sendMessage(contents.bare());
    } else {
      announce(
          to,
          new Notice(Notice.Kind.MESSAGE, to.id(), number, stamp),
          arrived -> {
            missedAStamp = arrived ? null : to;
            wire.sendMessage(contents.bare());
          });
    }
  }

  @Override
  public void halfClose() {
    checkStillSending();
    halfCloseCalled = true;
    if (!streams) {
      leaveWhole();
      return;
    }
    byte[] stamp = probe.stamp();
    startUnlessCovered(stamp);
    outbox.now(
        () -> {
          if (started) {
            inTurn(stamp, unused -> halfCloseInTurn(stamp));
            if (mayNeverHearOfReadiness()) {
              askIfHeadersLeft();
            }
          } else {
            streams = false;
            leaveWhole();
          }
        });
  }

  private void leaveWhole() {
    outbox.add(wire::halfClose);
    outbox.release(this::startOnWire);
  }

  private void startUnlessCovered(byte[] stamp) {
    if (!started && !Arrays.equals(stamp, streamStartStamp)) {
      outbox.now(this::startOnWire);
    }
  }

  private void halfCloseInTurn(byte[] stamp) {
    Runnable halfClose =
        () -> {
          halfClosedOnWire = true;
          wire.halfClose();
        };
    Attempt to = agreed;
    if (to != null && to.isOpen()) {
      announce(
          to, new Notice(Notice.Kind.HALF_CLOSE, to.id(), 0, stamp), unused -> halfClose.run());
    } else {
      halfClose.run();
    }
  }

  /**
   * Holds the step, and those behind it, until the notice is done. Tells it whether that arrived.
   */
  private void announce(Attempt to, Notice notice, Consumer<Boolean> step) {
    outbox.hold();
    sendNotice(to, notice, arrived -> resume(() -> step.accept(arrived)));
  }

  private void askAboutEnvelopes() {
    Attempt to = attempts.sole();
    if (to == null) {
      resume(() -> {});
      return;
    }
    sendNotice(
        to,
        new Notice(Notice.Kind.SEND_ENVELOPES, to.id(), 0, new byte[0]),
        arrived ->
            resume(
                () -> {
                  // A failed attempt's answer may come after that of its retry.
                  if (arrived && to.isOpen()) {
                    agreed = to;
                  }
                }));
  }

  /** Runs on the channel's executor, where gRPC calls a listener whose call has none of its own. */
  private void resume(Runnable first) {
    outbox.release(first);
    Executor own = options.getExecutor();
    if (own == null) {
      signalReady();
    } else {
      own.execute(this::signalReady);
    }
  }

  private void signalReady() {
    try {
      if (!halfClosedOnWire && !outbox.isHeld()) {
        responses().ready();
      }
    } catch (RuntimeException e) {
      cancelWith(Status.CANCELLED.withDescription("Failed to call onReady.").withCause(e));
    }
  }

  @Override
  public void cancel(@Nullable String message, @Nullable Throwable cause) {
    cancelCalled = true;
    String description = Objects.requireNonNullElse(message, "Call cancelled without message");
    cancelWith(Status.CANCELLED.withDescription(description).withCause(cause));
  }

  private void cancelWith(Status status) {
    cancellation.compareAndSet(null, status);
    byte[] stamp = probe.stamp();
    Runnable cancelOnWire = () -> wire.cancel("Cancelled", status.getCause());
    outbox.abandon(
        () -> {
          if (streamStartStamp != null) {
            startOnWire(); // The stamp in its headers is too old to cover the cancellation.
          }
          List<Attempt> reached = attempts.beforeCancellation(stamp);
          if (!reached.isEmpty()) {
            announceCancellation(reached, stamp, cancelOnWire);
            return;
          }
          if (responses != null) {
            // Only a call that has started tells its listener that it is closed.
            startOnWire();
          }
          cancelOnWire.run();
        });
  }

  /** The listener hears only afterwards: it may shut the channel down, and the notice with it. */
  private void announceCancellation(List<Attempt> reached, byte[] stamp, Runnable cancelOnWire) {
    cancelAfterNotice = cancelOnWire;
    AtomicInteger out = new AtomicInteger(reached.size());
    for (Attempt to : reached) {
      sendNotice(
          to,
          new Notice(Notice.Kind.CANCEL, to.id(), 0, stamp),
          unused -> {
            if (out.decrementAndGet() == 0) {
              cancelAfterNotice = null;
              outbox.now(cancelOnWire);
            }
          });
    }
  }

  private void closed(Status status, Metadata trailers) {
    outbox.abandon(() -> {});
    context.removeListener(onContextCancelled);
    Status cancelled = cancellation.get();
    if (cancelled == null) {
      responses().close(status, trailers, false);
    } else {
      // If the server finished while the notice was out, its last messages were dropped.
      responses().close(cancelled, new Metadata(), true);
    }
  }

  private void contextCancelled() {
    Deadline deadline = context.getDeadline();
    if (deadline == null || !deadline.isExpired()) {
      cancelWith(Objects.requireNonNull(Contexts.statusFromCancelled(context)));
    }
  }

  private void stepFailed(Throwable failure) {
    outbox.abandon(() -> wire.cancel("Failed to send", failure));
  }

  private NoticeSender.Route route() {
    String service = Objects.requireNonNullElse(method.getServiceName(), "");
    return new NoticeSender.Route(channel, service, options, headers, context);
  }

  private void sendNotice(Attempt to, Notice notice, Consumer<Boolean> whenDone) {
    NoticeSender.send(route(), notice, to, whenDone);
  }

  @Override
  public boolean isReady() {
    StampedResponses<R> listening = responses;
    if (listening != null) {
      listening.writeBegan();
    }
    return streams ? !outbox.isHeld() && wire.isReady() : !started || wire.isReady();
  }

  @Override
  public Attributes getAttributes() {
    return wire.getAttributes();
  }

  private final class WireListener extends Listener<Object> {
    @Override
    public void onHeaders(Metadata received) {
      responses().headers(received);
    }

    @Override
    public void onMessage(Object received) {
      if (cancellation.get() == null && !responses().message(received)) {
        request(1);
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      closed(status, trailers);
    }

    @Override
    public void onReady() {
      if (streams && mustAsk.getAndSet(false)) {
        // Asked only now, so that the time taken to connect does not count against the notice.
        askAboutEnvelopes();
      } else if (!outbox.isHeld()) {
        responses().ready();
      }
    }
  }
}
