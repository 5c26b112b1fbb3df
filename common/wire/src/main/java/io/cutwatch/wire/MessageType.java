package io.cutwatch.wire;

import org.jspecify.annotations.Nullable;

/** A frame's first field is the number of its type. A number never changes, nor is it reused. */
enum MessageType {
  SHIP(0),
  FOLLOW(1),
  WELCOME(2),
  VIEW(3),

  REGISTER(9),
  RETIRE(10),
  LIST_HISTORIES(11),
  REPORT_LOSS(12),
  REPLY(13),
  SPOOL_USE(14),
  CLOCK_QUESTION(40),
  CLOCK_ANSWER(41),
  REPORT_CLOCK(42),
  HINTS(18),
  PAGES(19),
  POSITIONS(20),
  FETCH_PAGES(21),
  HOLDINGS(22),
  FETCH_BYTES(23),
  BYTES(24),
  ALL_TOLD(26),
  DOUBT_LIST(27),
  CONFIRM_VIEW(28),
  RUNS(29),
  REPORT_LENGTHS(30),
  ANSWER_ROLL(31),
  RELAYED(32),
  LULL(33),
  CLAIM_IDS(38),
  DISCARDED(39),
  REFUSAL(43);

  private static final MessageType[] ALL = values();

  final int number;

  MessageType(int number) {
    this.number = number;
  }

  static @Nullable MessageType numbered(int number) {
    for (MessageType type : ALL) {
      if (type.number == number) {
        return type;
      }
    }
    return null;
  }
}
