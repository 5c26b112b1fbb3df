package io.cutwatch.http.servlet;

import jakarta.servlet.http.HttpServletRequest;

/** What ends a body of declared length. A mark may wait for the servlet's return. */
enum BodyEnd {
  LENGTH,
  MARK_IF_COMPRESSED,
  /** HTTP/1.0 has no chunks, so the mark is the connection's close. */
  CLOSE_IF_COMPRESSED,
  MARK;

  static BodyEnd ofAnswerTo(HttpServletRequest request) {
    if (!request.getProtocol().startsWith("HTTP/1")) {
      return MARK;
    }
    if (request.getHeader("Accept-Encoding") == null) {
      return LENGTH;
    }
    return request.getProtocol().equals("HTTP/1.0") ? CLOSE_IF_COMPRESSED : MARK_IF_COMPRESSED;
  }

  boolean dependsOnCompression() {
    return this == MARK_IF_COMPRESSED || this == CLOSE_IF_COMPRESSED;
  }
}
