package io.cutwatch.agent.notices;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InboxesTest {
  private static final Contact AGENT = new Contact(at(9), 0);
  private static final Flow FLOW = Flow.of(at(1), at(2));

  private final Inboxes inboxes = new Inboxes();

  private static InetSocketAddress at(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  private static Notice notice(long sender, long start, long end) {
    return new Notice(
        sender, start, start, end, new Tidings(2, new long[] {4, 1}, true, new byte[3]));
  }

  private static int takeAll(Inbox inbox) {
    int count = 0;
    while (inbox.takeBefore(Notice.CLOSED) != null) {
      count++;
    }
    return count;
  }

  @Test
  void lateNoticesOfAClosedConnectionDoNotCoverTheNextWithItsEnds() {
    Inbox old = inboxes.claim(FLOW, any -> true);
    inboxes.file(FLOW, notice(1, 0, 5), AGENT);
    inboxes.close(old);
    Inbox next = inboxes.claim(FLOW, any -> true);
    inboxes.file(FLOW, notice(1, 5, 9), AGENT);
    inboxes.file(FLOW, notice(1, Notice.END_OF_BYTES, Notice.CLOSED), AGENT);
    assertThat(takeAll(next)).isZero();
    assertThat(next.haveClose()).isFalse();
  }

  @Test
  void theNextConnectionsNoticesWaitUntilThisOneIsClosed() {
    Inbox old = inboxes.claim(FLOW, any -> true);
    inboxes.file(FLOW, notice(1, 0, 5), AGENT);
    takeAll(old);
    inboxes.file(FLOW, notice(2, 0, 9), AGENT);
    assertThat(takeAll(old)).isZero();
    inboxes.close(old);
    assertThat(takeAll(inboxes.claim(FLOW, any -> true))).isOne();
  }

  @Test
  void noticesThatNobodyReadsTakeBoundedRoomWhichComesBack() {
    List<Inbox> unread = new ArrayList<>();
    for (int port = 1; port <= 8; port++) {
      unread.add(inboxes.claim(Flow.of(at(port), at(99)), any -> true));
      for (int i = 0; i < 2 * Inbox.MAX_WAITING; i++) {
        inboxes.file(unread.get(port - 1).flow, notice(1, i, i + 1), AGENT);
      }
    }
    assertThat(unread.stream().skip(1).mapToInt(InboxesTest::takeAll).sum())
        .isEqualTo(Inbox.MAX_WAITING_IN_ALL - Inbox.MAX_WAITING);
    unread.forEach(inboxes::close);
    for (int port = 0; port <= Inboxes.MAX_UNCLAIMED; port++) {
      inboxes.file(Flow.of(at(port), at(98)), notice(1, 0, 1), AGENT);
    }
    assertThat(takeAll(inboxes.claim(Flow.of(at(0), at(98)), any -> true))).isZero();
    assertThat(takeAll(inboxes.claim(Flow.of(at(1), at(98)), any -> true))).isOne();
  }

  @Test
  void aNoticeIsReadAsItWasWrittenUnlessItIsCutShort() {
    Notice notice = notice(1, 2, 3);
    ByteBuffer bytes = notice.write(ByteBuffer.allocate(notice.size()));
    assertThat(Notice.read(bytes.flip())).usingRecursiveComparison().isEqualTo(notice);
    assertThat(Notice.read(bytes.rewind().limit(50))).isNull();
  }
}
