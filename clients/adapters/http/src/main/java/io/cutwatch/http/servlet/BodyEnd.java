package io.cutwatch.http.servlet;

import jakarta.servlet.http.HttpServletRequest;

/** What ends a body of declared length. A mark may wait for the servlet's return. */
enum BodyEnd {
  LENGTH,
  MARK_IF_COMPRESSED,
  MARK;

  static BodyEnd ofAnswerTo(HttpServletRequest request) {
    if (!request.getProtocol().startsWith("HTTP/1")) {
      return MARK;
    }
    return request.getHeader("Accept-Encoding") == null ? LENGTH : MARK_IF_COMPRESSED;
  }
}
