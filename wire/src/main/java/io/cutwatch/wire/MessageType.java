package io.cutwatch.wire;

/** A frame's first field is the position of its type here, so add new types at the end. */
enum MessageType {
  SHIP,
  FOLLOW,
  WELCOME,
  VIEW,
  DECLARE,
  APPEND,
  HOLDINGS,
  FETCH,
  FETCHED,
  REGISTER,
  RETIRE,
  LIST_HISTORIES,
  REPORT_LOSS,
  REPLY,
  SPOOL_USE,
  CORRESPOND,
  LETTER,
  MIRRORING
}
