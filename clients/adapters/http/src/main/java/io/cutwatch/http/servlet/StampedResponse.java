package io.cutwatch.http.servlet;

import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.FilterWriter;
import java.io.IOException;
import java.io.PrintWriter;

/**
 * Renews the stamp before every call that may commit the response. The servlet API has no hook for
 * the commit itself.
 */
final class StampedResponse extends HttpServletResponseWrapper {
  private final StampHeader header;
  private final Completion completion;

  StampedResponse(HttpServletResponse response, StampHeader header, Completion completion) {
    super(response);
    this.header = header;
    this.completion = completion;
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
  }

  @Override
  public void sendError(int status, String message) throws IOException {
    restamp();
    super.sendError(status, message);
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
    return new RestampingStream(super.getOutputStream());
  }

  @Override
  public PrintWriter getWriter() throws IOException {
    PrintWriter writer = super.getWriter();
    return new PrintWriter(new RestampingWriter(writer)) {
      @Override
      public boolean checkError() {
        restamp();
        return writer.checkError();
      }
    };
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

    @Override
    public void close() throws IOException {
      restamp();
      out.close();
    }
  }
}
