package io.cutwatch.shipper;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.DialledLink;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Message.Pages.Handling;
import io.cutwatch.wire.Stretch;
import io.cutwatch.wire.ViewParts;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One link to one store. The pages of a tick go in one frame. */
final class StoreLink extends DialledLink {
  private static final int FRAME_BYTES = 128 << 10;
  private static final long QUIET_MILLIS = 1_000;
  private static final long SAME_FAILURE_MILLIS = 300;
  private static final long RELAPSE_MILLIS = 3_000;
  private static final long DISTRUST_MILLIS = 30_000;
  private static final long TRUSTED = Long.MAX_VALUE;

  /** It is only kept in case it is needed again. */
  boolean spare;

  private final Dispatcher dispatcher;
  private List<Stretch> queued = new ArrayList<>();
  private int queuedBytes;
  private Handling handling = Handling.PLAIN;
  private long sentPagesAtMillis = Long.MIN_VALUE;
  private long failedAtMillis = Long.MIN_VALUE;
  private long distrustedUntilMillis = TRUSTED;
  private final ViewParts viewParts = new ViewParts();
  private Message.Hints hints = Message.Hints.FIRST;
  private @Nullable String cluster;
  private @Nullable ClusterView view;
  private String member = "";
  private long progressAtMillis = Long.MIN_VALUE;
  private long lastWaitMillis;
  private boolean hailed;

  StoreLink(Dispatcher dispatcher, Link.Dialer dialer, Address address) {
    super(dialer, address);
    this.dispatcher = dispatcher;
    link.send(dispatcher.registration.greeting());
  }

  @Override
  public void received(Message message) {
    if (message instanceof Message.Welcome welcome && cluster == null) {
      if (dispatcher.admits(welcome.cluster(), address)) {
        cluster = welcome.cluster();
        member = welcome.member();
        markAnswered();
      } else {
        close();
      }
    } else if (message instanceof Message.View shown && shown.view().cluster().equals(cluster)) {
      view = viewParts.join(shown);
      dispatcher.views.received(view);
      dispatcher.wake.run();
    } else if (message instanceof Message.Runs part) {
      viewParts.add(part);
    } else if (message instanceof Message.Positions positions) {
      dispatcher.note(this, positions.positions());
    } else if (message instanceof Message.Lull lull) {
      dispatcher.noteLull(this, lull.position());
    } else if (message instanceof Message.Hints latest) {
      hints = latest;
      hailed = false;
      dispatcher.routeSoon();
    } else if (message instanceof Message.Refusal refusal) {
      dispatcher.refused(refusal.cause());
      close();
    } else if (message instanceof Message.Reply reply) {
      dispatcher.views.replied(reply, this);
      dispatcher.wake.run();
    } else {
      throw new MalformedException("a store may not send " + message.getClass().getSimpleName());
    }
  }

  /** Call {@link #flush} before the pages' arrays are used again. */
  void queue(Stretch stretch, int bytes, Handling wanted) {
    if (handling != wanted) {
      flush();
      handling = wanted;
    }
    queued.add(stretch);
    queuedBytes += bytes;
    if (queuedBytes >= FRAME_BYTES) {
      flush();
    }
  }

  void flush() {
    if (!queued.isEmpty()) {
      link.send(
          new Message.Pages(
              queued, dispatcher.clock.wallMicros(), dispatcher.views.epoch(), handling));
      sentPagesAtMillis = dispatcher.clock.millis();
      queued = new ArrayList<>();
      queuedBytes = 0;
    }
  }

  /** Whether it has had no pages for a while, so that its store has little to say. */
  boolean isQuiet(long nowMillis) {
    return isUp() && sentPagesAtMillis < nowMillis - QUIET_MILLIS;
  }

  /** Finds out whether the store is there, which an idle link does not show for seconds. */
  void hail() {
    hailed = true;
    link.send(dispatcher.registration.greeting());
  }

  boolean owesAnswer() {
    return hailed;
  }

  void setPatient(boolean patient) {
    link.setPatient(patient);
  }

  /** Once may be a hiccup, of this store or of the one that has missed the pages. */
  void failedToRelay(long nowMillis) {
    if (nowMillis > failedAtMillis + SAME_FAILURE_MILLIS
        && nowMillis < failedAtMillis + RELAPSE_MILLIS) {
      distrustedUntilMillis = nowMillis + DISTRUST_MILLIS;
    }
    failedAtMillis = nowMillis;
  }

  boolean isDistrusted() {
    return distrustedUntilMillis != TRUSTED;
  }

  /** Returns whether its distrust has just ended. */
  boolean forgive(long nowMillis) {
    boolean ends = nowMillis >= distrustedUntilMillis;
    distrustedUntilMillis = ends ? TRUSTED : distrustedUntilMillis;
    return ends;
  }

  /** The store has synced more, after so long a wait. */
  void progressed(long waitMillis, long nowMillis) {
    lastWaitMillis = nowMillis == progressAtMillis ? lastWaitMillis : waitMillis;
    progressAtMillis = nowMillis;
  }

  long progressAtMillis() {
    return progressAtMillis;
  }

  long lastWaitMillis() {
    return lastWaitMillis;
  }

  void send(Message message) {
    link.send(message);
  }

  boolean isWritable() {
    return isUp() && link.isWritable();
  }

  /** No disk may count twice, though it answers at two addresses. */
  boolean isSameStore(StoreLink other) {
    return member.equals(other.member);
  }

  /** The last that this store has sent. */
  @Nullable ClusterView view() {
    return view;
  }

  Message.Hints hints() {
    return hints;
  }

  @Override
  protected void ended() {
    if (cluster != null) {
      dispatcher.routeSoon();
    }
  }
}
