package io.cutwatch.wire;

import org.jspecify.annotations.Nullable;

/** A frame's first field is the number of its type. A number never changes, nor is it reused. */
enum MessageType {
  SHIP(0),
  FOLLOW(1),
  WELCOME(2),
  VIEW(3),
  DECLARE(4),
  APPEND(5),
  HOLDINGS(6),
  FETCH(7),
  FETCHED(8),
  REGISTER(9),
  RETIRE(10),
  LIST_HISTORIES(11),
  REPORT_LOSS(12),
  REPLY(13),
  SPOOL_USE(14),
  MIRRORING(17);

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
