# `printf` lost the response's locale on Jetty

Found by the tester of `clients`, a model.

**How it showed.** A German response had `1,234.50` in a run.

**Cause.** The filter's `PrintWriter` formatted by itself.

**Fix.** It forwards `format`, and the stream forwards `write(ByteBuffer)`.

**Test.** `ServletVerdicts.aServletSeesWhatItWouldWithoutTheFilter`.
