package io.cutwatch.http.servlet;

import static io.cutwatch.http.servlet.StampHeader.LENGTH;

import io.cutwatch.http.internal.Outgoing;
import jakarta.servlet.RequestDispatcher;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.ServletResponseWrapper;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stamps before every call that may commit the response or send more of it. The servlet API has no
 * hook for the commit itself.
 */
final class StampedResponse extends HttpServletResponseWrapper {
  /** Containers treat a wrapped response differently, and only the caller shows where they do. */
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** After a forward, Tomcat 10 closes a wrapper's writer, but only suspends its own response. */
  private static final String TOMCAT_DISPATCHER = "org.apache.catalina.core.ApplicationDispatcher";

  /** These declare a file's length only if they write to Jetty's own stream. */
  private static final Set<String> JETTY_FILE_SERVERS =
      Set.of(
          "org.eclipse.jetty.server.ResourceService",
          "org.eclipse.jetty.ee9.nested.ResourceService");

  private static final long NO_LENGTH = -1;

  final Completion completion;
  private final BodyEnd bodyEnd;
  private volatile int lastWriteLength;
  private volatile long dispatchesAtLength = NO_LENGTH;
  private volatile @Nullable RestampingStream output;
  private volatile @Nullable RestampingPrinter printer;

  StampedResponse(HttpServletResponse response, Completion completion, BodyEnd bodyEnd) {
    super(response);
    this.completion = completion;
    this.bodyEnd = bodyEnd;
  }

  /** The filter's wrapper, if the response is one or wraps one. */
  static @Nullable StampedResponse within(ServletResponse response) {
    ServletResponse inner = response;
    while (inner instanceof ServletResponseWrapper wrapper) {
      if (wrapper instanceof StampedResponse stamped) {
        return stamped;
      }
      inner = wrapper.getResponse();
    }
    return null;
  }

  /** What the application is to have in place of a response that the container gives it. */
  ServletResponse stamped(ServletResponse given) {
    if (!(given instanceof HttpServletResponse http) || within(given) != null) {
      return given;
    }
    return given.equals(getResponse()) ? this : new StampedResponse(http, completion, bodyEnd);
  }

  /** For a call that, if it sends anything, sends all that is left. */
  private void restamp() {
    restampAsLastIf(() -> true);
  }

  private void restampAsLastIf(BooleanSupplier sendsAll) {
    if (mayEndWithItsConnection()) {
      completion.header.renewForCompressible(sendsAll, lastWriteLength);
    } else {
      completion.header.renew(sendsAll);
    }
  }

  /** Tomcat closes a connection only once the servlet has returned. */
  private boolean mayEndWithItsConnection() {
    return bodyEnd.dependsOnCompression()
        && completion.header.isTomcats()
        && (bodyEnd == BodyEnd.CLOSE_IF_COMPRESSED || completion.header.closesConnection());
  }

  /** Tomcat keeps back the end of a body that fills its buffer. */
  private void restampForWrite(int length) {
    lastWriteLength = length;
    restampAsLastIf(() -> length < getBufferSize() && isWrittenWhole() && endsAtItsLength());
  }

  /** After a reset of the buffer, as in a forward, Jetty shows a length that it no longer heeds. */
  private boolean endsAtItsLength() {
    return !mayOutlastItsLength() || dispatchesAtLength == dispatches();
  }

  private boolean mayOutlastItsLength() {
    return bodyEnd != BodyEnd.LENGTH && !completion.header.isTomcats();
  }

  /** Only the stack shows a forward by name, which passes no filter. */
  private static long dispatches() {
    return STACK.walk(
        frames ->
            frames
                .filter(
                    frame -> RequestDispatcher.class.isAssignableFrom(frame.getDeclaringClass()))
                .count());
  }

  /** Only Tomcat keeps a whole body for a flush. In another container it has been discarded. */
  private void restampForFlush() {
    BooleanSupplier sendsAll = () -> completion.header.isTomcats() && isWrittenWhole();
    if (bodyEnd.dependsOnCompression()) {
      completion.header.renewForCompressible(sendsAll, lastWriteLength);
    } else {
      completion.header.renew(() -> bodyEnd == BodyEnd.LENGTH && sendsAll.getAsBoolean());
    }
  }

  private boolean isWrittenWhole() {
    return lastWriteLength > 0 && completion.header.declaresLength(lastWriteLength);
  }

  /** A length that has already been written commits the response. */
  private void restampIfLength(String name, Object value) {
    if (LENGTH.equalsIgnoreCase(name)) {
      if (mayOutlastItsLength()) {
        dispatchesAtLength = dispatches();
      }
      restampAsLastIf(
          () ->
              lastWriteLength > 0
                  && Integer.toString(lastWriteLength).equals(String.valueOf(value)));
    }
  }

  @Override
  public void reset() {
    super.reset();
    forgetBody();
  }

  @Override
  public void resetBuffer() {
    super.resetBuffer();
    forgetBody();
  }

  private void forgetBody() {
    lastWriteLength = 0;
    dispatchesAtLength = NO_LENGTH;
  }

  @Override
  public void setTrailerFields(@Nullable Supplier<Map<String, String>> supplier) {
    super.setTrailerFields(supplier == null ? null : new Trailers(supplier, completion.stamps));
  }

  @Override
  public @Nullable Supplier<Map<String, String>> getTrailerFields() {
    Supplier<Map<String, String>> supplier = super.getTrailerFields();
    return supplier instanceof Trailers trailers ? trailers.supplier() : supplier;
  }

  @Override
  public void setHeader(String name, String value) {
    restampIfLength(name, value);
    super.setHeader(name, value);
  }

  @Override
  public void addHeader(String name, String value) {
    restampIfLength(name, value);
    super.addHeader(name, value);
  }

  @Override
  public void setIntHeader(String name, int value) {
    restampIfLength(name, value);
    super.setIntHeader(name, value);
  }

  @Override
  public void addIntHeader(String name, int value) {
    restampIfLength(name, value);
    super.addIntHeader(name, value);
  }

  @Override
  public void flushBuffer() throws IOException {
    restampForFlush();
    completion.request.answer(super::flushBuffer);
  }

  @Override
  public void sendError(int status) throws IOException {
    restampForWrite(0);
    super.sendError(status);
    completion.errorSent(status);
  }

  @Override
  public void sendError(int status, String message) throws IOException {
    restampForWrite(0);
    super.sendError(status, message);
    completion.errorSent(status);
  }

  @Override
  public void sendRedirect(String location) throws IOException {
    restamp();
    super.sendRedirect(location);
  }

  @Override
  public void sendRedirect(String location, int status) throws IOException {
    restamp();
    super.sendRedirect(location, status);
  }

  @Override
  public void sendRedirect(String location, boolean clear) throws IOException {
    restamp();
    super.sendRedirect(location, clear);
  }

  @Override
  public void sendRedirect(String location, int status, boolean clear) throws IOException {
    restamp();
    super.sendRedirect(location, status, clear);
  }

  @Override
  public void setContentLength(int length) {
    restampIfLength(LENGTH, length);
    super.setContentLength(length);
  }

  @Override
  public void setContentLengthLong(long length) {
    restampIfLength(LENGTH, length);
    super.setContentLengthLong(length);
  }

  @Override
  public ServletOutputStream getOutputStream() throws IOException {
    ServletOutputStream stream = super.getOutputStream();
    if (JETTY_FILE_SERVERS.contains(STACK.getCallerClass().getName())) {
      restampForWrite(0);
      return stream;
    }
    RestampingStream known = output;
    if (known == null || !known.stream.equals(stream)) {
      known = new RestampingStream(stream);
      output = known;
    }
    return known;
  }

  @Override
  public PrintWriter getWriter() throws IOException {
    TomcatFacade tomcat = TomcatFacade.of(getResponse()).orElse(null);
    if (tomcat != null && STACK.getCallerClass().getName().equals(TOMCAT_DISPATCHER)) {
      tomcat.suspend(getResponse());
      return new PrintWriter(Writer.nullWriter());
    }
    PrintWriter writer = super.getWriter();
    RestampingPrinter known = printer;
    if (known == null || !known.writer.equals(writer)) {
      known = new RestampingPrinter(writer);
      printer = known;
    }
    return known;
  }

  /** The body's end leaves only after the application's supplier has run. */
  private record Trailers(Supplier<Map<String, String>> supplier, Outgoing stamps)
      implements Supplier<Map<String, String>> {
    @Override
    public Map<String, String> get() {
      try {
        return supplier.get();
      } finally {
        stamps.post();
      }
    }
  }

  private final class RestampingStream extends ServletOutputStream {
    private final ServletOutputStream stream;

    RestampingStream(ServletOutputStream stream) {
      this.stream = stream;
    }

    @Override
    public boolean isReady() {
      return stream.isReady();
    }

    @Override
    public void setWriteListener(WriteListener listener) {
      stream.setWriteListener(completion.around(WriteListener.class, listener, event -> event));
    }

    @Override
    public void write(int value) throws IOException {
      restampForWrite(1);
      completion.request.answer(() -> stream.write(value));
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      restampForWrite(length);
      completion.request.answer(() -> stream.write(bytes, offset, length));
    }

    @Override
    public void write(ByteBuffer bytes) throws IOException {
      restampForWrite(bytes.remaining());
      completion.request.answer(() -> stream.write(bytes));
    }

    @Override
    public void print(String text) throws IOException {
      restampForWrite(String.valueOf(text).length());
      completion.request.answer(() -> stream.print(text));
    }

    /** Jetty makes one write of this, and two would be framed differently. */
    @Override
    public void println(String text) throws IOException {
      restampForWrite(String.valueOf(text).length() + "\r\n".length());
      completion.request.answer(() -> stream.println(text));
    }

    @Override
    public void flush() throws IOException {
      restampForFlush();
      completion.request.answer(stream::flush);
    }

    @Override
    public void close() throws IOException {
      restamp();
      completion.request.answer(stream::close);
    }
  }

  /** Keeps no state of its own: a container may open its writer again, or give it a locale. */
  private final class RestampingPrinter extends PrintWriter {
    private final PrintWriter writer;

    RestampingPrinter(PrintWriter writer) {
      super(new RestampingWriter(writer));
      this.writer = writer;
    }

    @Override
    public boolean checkError() {
      restampForFlush();
      boolean failed = writer.checkError();
      if (failed) {
        completion.request.brokeOff();
      }
      return failed;
    }

    @Override
    @SuppressWarnings("AnnotateFormatMethod")
    public PrintWriter format(String format, Object... arguments) {
      restampForWrite(0);
      writer.format(format, arguments);
      return this;
    }

    @Override
    @SuppressWarnings("AnnotateFormatMethod")
    public PrintWriter format(Locale locale, String format, Object... arguments) {
      restampForWrite(0);
      writer.format(locale, format, arguments);
      return this;
    }

    @Override
    public void close() {
      restamp();
      writer.close();
    }
  }

  private final class RestampingWriter extends Writer {
    private final PrintWriter writer;

    RestampingWriter(PrintWriter writer) {
      this.writer = writer;
    }

    @Override
    public void write(char[] text, int offset, int length) {
      restampForWrite(length);
      writer.write(text, offset, length);
    }

    @Override
    public void flush() {
      restampForFlush();
      writer.flush();
    }

    @Override
    public void close() {}
  }
}
