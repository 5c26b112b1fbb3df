package io.cutwatch.http.servlet;

import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.ServletResponseWrapper;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.FilterWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Renews the stamp before every call that may commit the response. The servlet API has no hook for
 * the commit itself.
 */
final class StampedResponse extends HttpServletResponseWrapper {
  private final StampHeader header;
  private final Completion completion;
  private volatile @Nullable RestampingStream output;
  private volatile @Nullable RestampingPrinter printer;

  StampedResponse(HttpServletResponse response, StampHeader header, Completion completion) {
    super(response);
    this.header = header;
    this.completion = completion;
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
    return given.equals(getResponse()) ? this : new StampedResponse(http, header, completion);
  }

  Completion completion() {
    return completion;
  }

  private void restamp() {
    header.renewUnlessCommitted();
  }

  /** A length that has already been written commits the response. */
  private void restampIfLength(String name) {
    if ("Content-Length".equalsIgnoreCase(name)) {
      restamp();
    }
  }

  @Override
  public void setHeader(String name, String value) {
    restampIfLength(name);
    super.setHeader(name, value);
  }

  @Override
  public void addHeader(String name, String value) {
    restampIfLength(name);
    super.addHeader(name, value);
  }

  @Override
  public void setIntHeader(String name, int value) {
    restampIfLength(name);
    super.setIntHeader(name, value);
  }

  @Override
  public void addIntHeader(String name, int value) {
    restampIfLength(name);
    super.addIntHeader(name, value);
  }

  @Override
  public void flushBuffer() throws IOException {
    restamp();
    super.flushBuffer();
  }

  @Override
  public void sendError(int status) throws IOException {
    restamp();
    super.sendError(status);
    completion.errorSent(status);
  }

  @Override
  public void sendError(int status, String message) throws IOException {
    restamp();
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
    restamp();
    super.setContentLength(length);
  }

  @Override
  public void setContentLengthLong(long length) {
    restamp();
    super.setContentLengthLong(length);
  }

  @Override
  public ServletOutputStream getOutputStream() throws IOException {
    ServletOutputStream stream = super.getOutputStream();
    RestampingStream known = output;
    if (known == null || !known.stream.equals(stream)) {
      known = new RestampingStream(stream);
      output = known;
    }
    return known;
  }

  @Override
  public PrintWriter getWriter() throws IOException {
    PrintWriter writer = super.getWriter();
    RestampingPrinter known = printer;
    if (known == null || !known.writer.equals(writer)) {
      known = new RestampingPrinter(writer);
      printer = known;
    }
    return known;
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
      stream.setWriteListener(completion.around(WriteListener.class, listener));
    }

    @Override
    public void write(int value) throws IOException {
      restamp();
      stream.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      restamp();
      stream.write(bytes, offset, length);
    }

    @Override
    public void write(ByteBuffer bytes) throws IOException {
      restamp();
      stream.write(bytes);
    }

    @Override
    public void print(String text) throws IOException {
      restamp();
      stream.print(text);
    }

    @Override
    public void flush() throws IOException {
      restamp();
      stream.flush();
    }

    @Override
    public void close() throws IOException {
      restamp();
      stream.close();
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
      restamp();
      return writer.checkError();
    }

    @Override
    @SuppressWarnings("AnnotateFormatMethod")
    public PrintWriter format(String format, Object... arguments) {
      restamp();
      writer.format(format, arguments);
      return this;
    }

    @Override
    @SuppressWarnings("AnnotateFormatMethod")
    public PrintWriter format(Locale locale, String format, Object... arguments) {
      restamp();
      writer.format(locale, format, arguments);
      return this;
    }

    @Override
    public void close() {
      restamp();
      writer.close();
    }
  }

  private final class RestampingWriter extends FilterWriter {
    RestampingWriter(PrintWriter writer) {
      super(writer);
    }

    @Override
    public void write(int character) throws IOException {
      restamp();
      out.write(character);
    }

    @Override
    public void write(char[] text, int offset, int length) throws IOException {
      restamp();
      out.write(text, offset, length);
    }

    @Override
    public void write(String text, int offset, int length) throws IOException {
      restamp();
      out.write(text, offset, length);
    }

    @Override
    public void flush() throws IOException {
      restamp();
      out.flush();
    }
  }
}
