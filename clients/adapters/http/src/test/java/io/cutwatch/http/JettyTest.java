package io.cutwatch.http;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("servlet-6.1")
class JettyTest extends ServletVerdicts {
  JettyTest() {
    super(Container.JETTY);
  }

  /** Tomcat closes the connection instead. */
  @Test
  void anExceptionAfterStartAsyncIsStamped() throws Exception {
    assertOrdered(
        500,
        (request, response, release) -> {
          request.startAsync();
          release.run();
          throw new IllegalStateException("a failure that the test planted");
        });
  }

  @Test
  void aRedirectLeavesAtOnce() throws Exception {
    assertLeavesAtOnce((request, response) -> response.sendRedirect("/elsewhere"));
  }
}
