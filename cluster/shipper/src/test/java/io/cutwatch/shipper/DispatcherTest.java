package io.cutwatch.shipper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.DelayBudget;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Clearance;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.HostRequest;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Message.Pages.Handling;
import io.cutwatch.wire.PageCursor;
import io.cutwatch.wire.Stretch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shipper of 100 busy histories, stepped by hand. Of its stores, "a" and "b" mirror the run. */
class DispatcherTest implements Clock {
  private static final String RUN = "run";
  private static final List<String> STORES = List.of("a", "b", "c");

  private static final class TestLink implements Link {
    final Handler handler;
    final List<Message.Pages> frames = new ArrayList<>();
    final List<HostRequest> requests = new ArrayList<>();
    long lastRequestId;
    boolean patient;

    TestLink(Handler handler) {
      this.handler = handler;
    }

    @Override
    public void send(Message message) {
      if (message instanceof Message.Pages pages) {
        frames.add(pages);
      } else if (message instanceof Message.Request request) {
        requests.add(request.request());
        lastRequestId = request.id();
      }
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void setReading(boolean reading) {}

    @Override
    public void setPatient(boolean wanted) {
      patient = wanted;
    }

    @Override
    public void close() {}

    Stretch last() {
      return frames.get(frames.size() - 1).stretches().get(0);
    }
  }

  private final Map<String, TestLink> links = new TreeMap<>();
  private Dispatcher shipper;
  private long nowMillis;
  private int wakes;
  private int budget = DelayBudget.LEAST_MILLIS;

  @BeforeEach
  void connect() {
    List<RecordedHistory> histories =
        LongStream.range(0, 100)
            .mapToObj(
                i -> new RecordedHistory(4 * i, "p" + i, new byte[100_000], micros -> nowMillis))
            .toList();
    startShipper(histories);
    ticks(9);
    links.values().forEach(link -> link.frames.clear());
  }

  private void startShipper(List<RecordedHistory> histories) {
    startWithNoMajority(histories);
    ticks(1);
    confirmView();
    grantIds(List.of());
  }

  private void grantIds(List<Long> taken) {
    shipper.tick();
    links.values().stream()
        .filter(link -> link.requests.stream().anyMatch(HostRequest.ClaimIds.class::isInstance))
        .forEach(link -> link.handler.received(new Message.Reply(link.lastRequestId, "", taken)));
  }

  private void confirmView() {
    links.values().stream()
        .filter(link -> link.requests.contains(new HostRequest.ConfirmView()))
        .forEach(
            link -> link.handler.received(new Message.Reply(link.lastRequestId, "", List.of())));
  }

  private void startWithNoMajority(List<RecordedHistory> histories) {
    links.clear();
    List<ClusterView.Member> members =
        STORES.stream().map(name -> new ClusterView.Member(name, new Address(name, 1))).toList();
    Link.Dialer dialer =
        (to, handler) -> links.computeIfAbsent(to.host(), name -> new TestLink(handler));
    var world =
        new Dispatcher.Environment(
            this, new RecordedSpools(RUN, histories), dialer, () -> wakes++, () -> 1, 16 << 20, 1);
    shipper =
        new Dispatcher(
            "host", "", members.stream().map(ClusterView.Member::store).toList(), RUN, world);
    ticks(1);
    var run =
        new ClusterView.Run(
            RUN,
            ClusterView.RunState.RUNNING,
            List.of(),
            0,
            List.of(),
            0,
            0,
            "",
            budget,
            Clearance.NONE,
            null);
    for (String name : STORES) {
      from(name, new Message.Welcome("cluster", name));
      from(name, new Message.View(new ClusterView("cluster", 1, members, List.of(run))));
      from(name, new Message.Hints(name.equals("c") ? 0 : 1, 100));
    }
  }

  @Test
  void aBusyHistoryGetsThroughItsBacklogAsSoonAsTheQuietOnes() {
    int quietBytes = 100_000;
    int busyBytes = 50 * quietBytes;
    startShipper(
        LongStream.range(0, 100)
            .mapToObj(
                i -> new RecordedHistory(4 * i, "p" + i, new byte[i == 1 ? busyBytes : quietBytes]))
            .toList());

    ticks(8);

    Map<Long, Long> sent = new TreeMap<>();
    to("a").frames.stream()
        .flatMap(frame -> frame.stretches().stream())
        .flatMap(stretch -> stretch.pages().stream())
        .forEach(
            page -> {
              for (var piece = new PageCursor(page); piece.next(); ) {
                assertThat(piece.offset()).isEqualTo(sent.getOrDefault(piece.history(), 0L));
                sent.put(piece.history(), piece.offset() + piece.length());
              }
            });
    double quietFraction = (double) sent.getOrDefault(0L, 0L) / quietBytes;
    assertThat(quietFraction).isBetween(0.25, 0.75);
    assertThat((double) sent.getOrDefault(4L, 0L) / busyBytes)
        .isBetween(quietFraction - 0.1, quietFraction + 0.1);
  }

  @Test
  void aSettledHostSendsOneFrameATickToTheStoreThatChecksLeast() {
    settle();
    confirmedTicks(20);

    assertThat(frameCounts()).containsExactly(0, 0, 20);
    assertThat(to("c").frames).allMatch(frame -> frame.handling() == Handling.RELAY);
  }

  @Test
  void onlyOneQuietLinkWakesASettledHost() {
    settle();

    assertThat(links.values())
        .filteredOn(link -> !link.patient)
        .singleElement()
        .isNotSameAs(to("c"));
    beginLeaveOfC();
    assertThat(wakes).isOne();
  }

  private void settle() {
    confirmedTicks(200);
    links.values().forEach(link -> link.frames.clear());
    wakes = 0;
  }

  /** Each store that gets a frame answers that all is confirmed. */
  private void confirmedTicks(int count) {
    for (int i = 0; i < count; i++) {
      List<Integer> before = frameCounts();
      ticks(1);
      for (String name : STORES) {
        if (to(name).frames.size() > before.get(STORES.indexOf(name))) {
          Stretch last = to(name).last();
          var all = new Message.Position(last.stream(), last.end(), last.end());
          from(name, new Message.Positions(List.of(all)));
        }
      }
    }
  }

  private List<Integer> frameCounts() {
    return links.values().stream().map(link -> link.frames.size()).toList();
  }

  @Test
  void theDefaultBudgetGivesTwentyTicksASecond() {
    connectWithTheDefaultBudget();
    long startMillis = nowMillis;

    ticks(4);

    assertThat(nowMillis - startMillis).isEqualTo(200);
    assertThat(links.values().stream().map(link -> link.frames.size())).containsExactly(4, 4, 4);
  }

  @Test
  void aShipperThatAwaitsTheLedgerLooksSoonerButCutsNoMorePages() {
    connectWithTheDefaultBudget();
    shipper.views.confirm();
    long startMillis = nowMillis;

    ticks(20);

    assertThat(nowMillis - startMillis).isEqualTo(200);
    assertThat(to("a").frames).hasSize(4);
  }

  private void connectWithTheDefaultBudget() {
    budget = DelayBudget.DEFAULT_MILLIS;
    startShipper(List.of(new RecordedHistory(4, "p", new byte[10_000], micros -> nowMillis)));
    ticks(1);
    links.values().forEach(link -> link.frames.clear());
  }

  @Test
  void aBacklogDoesNotWaitForTheNextTick() {
    budget = DelayBudget.DEFAULT_MILLIS;
    startShipper(List.of(new RecordedHistory(4, "p", new byte[10 << 20])));
    long startMillis = nowMillis;

    ticks(5);

    assertThat(nowMillis - startMillis).isLessThanOrEqualTo(55);
    assertThat(to("a").last().end()).isEqualTo(40);
  }

  @Test
  void aLullThatHasCrossedOnePageChangesNothing() {
    settle();
    ticks(1);
    lullAt("a", to("c").last().first());
    confirmedTicks(5);

    assertThat(frameCounts()).containsExactly(0, 0, 6);
  }

  @Test
  void aStoreThatLacksTwoPagesGetsThemAtOnce() {
    settle();
    ticks(2);
    long lacked = to("c").last().first() - 1;
    lullAt("a", lacked);
    assertThat(wakes).isOne();
    shipper.tick();

    assertThat(to("a").frames.get(0).stretches().get(0).first()).isLessThanOrEqualTo(lacked);
    assertThat(to("b").last().end()).isEqualTo(to("c").last().end());
    settle();
    confirmedTicks(20);
    assertThat(frameCounts()).containsExactly(0, 0, 20);
  }

  @Test
  void aRelayThatFailsTwiceIsReplacedForAWhile() {
    for (int failure = 0; failure < 2; failure++) {
      settle();
      ticks(2);
      lullAt("a", to("c").last().first() - 1);
    }
    settle();
    confirmedTicks(20);
    assertThat(frameCounts()).containsExactlyInAnyOrder(0, 0, 20).endsWith(0);

    confirmedTicks(4_000);
    settle();
    confirmedTicks(20);
    assertThat(frameCounts()).as("once it is forgiven").containsExactly(0, 0, 20);
  }

  @Test
  void aStoreThatHasMissedAPageGetsItThoughTheOthersHaveConfirmedIt() {
    settle();
    confirmedTicks(1);
    long missed = to("c").last().first();
    confirmedTicks(30);
    lullAt("a", missed);
    shipper.tick();

    assertThat(to("a").frames.get(0).stretches().get(0).first()).isEqualTo(missed);
  }

  private void lullAt(String store, long held) {
    from(store, new Message.Lull(new Message.Position(to("c").last().stream(), held, held)));
  }

  @Test
  void eachStoreGetsThePagesOnceNobodyHasSpokenForAWhile() {
    settle();
    ticks(45);

    assertThat(to("a").last().end()).isEqualTo(to("c").last().end());
    assertThat(to("b").last().end()).isEqualTo(to("c").last().end());
  }

  /** It lags or has been restored, and would give the pages to the next run of that name. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreGetsNoPagesUntilItKnowsThisVeryRun(boolean knowsANamesake) {
    ClusterView known = Objects.requireNonNull(shipper.views.current());
    var namesake = new ClusterView.Run(RUN, ClusterView.RunState.RUNNING, List.of(), 7);
    from("a", new Message.View(new ClusterView("cluster", 3, known.members(), known.runs())));
    Objects.requireNonNull(links.remove("b")).handler.closed();
    while (!links.containsKey("b")) {
      ticks(1);
    }
    from("b", new Message.Welcome("cluster", "b"));
    List<ClusterView.Run> others = knowsANamesake ? List.of(namesake) : List.of();
    from("b", new Message.View(new ClusterView("cluster", 1, known.members(), others)));
    ticks(16);
    assertThat(to("b").frames).isEmpty();

    from("b", new Message.View(new ClusterView("cluster", 2, known.members(), known.runs())));
    ticks(24);
    assertThat(to("b").frames).isNotEmpty();
  }

  /** They may have left the cluster while they were cut off. */
  @Test
  void storesGetNoPagesFromANewShipperUntilAMajorityHasConfirmedTheirView() {
    startWithNoMajority(List.of(new RecordedHistory(4, "p", new byte[100])));
    ticks(200);
    assertThat(links.values()).allMatch(link -> link.frames.isEmpty());

    confirmView();
    grantIds(List.of());
    ticks(16);
    assertThat(links.values()).noneMatch(link -> link.frames.isEmpty());
  }

  @Test
  void noByteOfAHistoryIsShippedUnlessTheLedgerGrantsItsId() {
    startWithNoMajority(
        List.of(
            new RecordedHistory(4, "p", new byte[100]),
            new RecordedHistory(8, "q", new byte[100])));
    ticks(1);
    confirmView();
    ticks(16);
    assertThat(links.values()).allMatch(link -> link.frames.isEmpty());

    grantIds(List.of(8L));
    shipper.tick();
    List<Long> shipped = new ArrayList<>();
    for (var piece = new PageCursor(to("a").last().pages().get(0)); piece.next(); ) {
      shipped.add(piece.history());
    }
    assertThat(shipped).containsExactly(4L);
  }

  @Test
  void aLeaverGetsNoMorePagesThoughAnotherStoreIsDown() {
    to("b").handler.closed();
    beginLeaveOfC();
    ticks(24);
    assertThat(to("c").frames).isEmpty();
    assertThat(to("a").frames).isNotEmpty().allMatch(frame -> frame.epoch() == 1);
  }

  @Test
  void lengthsAreReportedOnceThePagesThatALeaverMayHaveAreConfirmed() {
    ticks(1);
    beginLeaveOfC();
    ticks(24);
    assertThat(reports()).isEmpty();

    Stretch last = to("a").last();
    from(
        "a",
        new Message.Positions(
            List.of(new Message.Position(last.stream(), last.end(), last.end()))));
    ticks(24);
    assertThat(reports())
        .singleElement()
        .satisfies(
            report -> {
              assertThat(report.epoch()).isOne();
              assertThat(report.complete()).isTrue();
              assertThat(report.lengths()).hasSize(100).allMatch(each -> each.confirmed() > 0);
            });
  }

  private void beginLeaveOfC() {
    ClusterView known = Objects.requireNonNull(shipper.views.current());
    List<ClusterView.Member> members =
        STORES.stream()
            .map(name -> new ClusterView.Member(name, new Address(name, 1), name.equals("c")))
            .toList();
    from("a", new Message.View(new ClusterView("cluster", 2, 1, members, known.runs(), List.of())));
    links.values().forEach(link -> link.frames.clear());
  }

  private List<HostRequest.ReportLengths> reports() {
    return links.values().stream()
        .flatMap(link -> link.requests.stream())
        .filter(HostRequest.ReportLengths.class::isInstance)
        .map(HostRequest.ReportLengths.class::cast)
        .toList();
  }

  private void ticks(int count) {
    for (int i = 0; i < count; i++) {
      nowMillis += shipper.tick();
    }
  }

  private TestLink to(String store) {
    return Objects.requireNonNull(links.get(store));
  }

  private void from(String store, Message message) {
    to(store).handler.received(message);
  }

  @Override
  public long millis() {
    return nowMillis;
  }

  @Override
  public long wallMicros() {
    return 8_000_000 + 1_000 * nowMillis;
  }
}
