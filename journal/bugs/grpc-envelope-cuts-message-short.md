# An envelope cut a message short for some marshallers

Found by a tester, a model.

**How it showed.** A marshaller sized its array by `available()` and read once, which works on gRPC's uncompressed streams. In a run it got only the first 1,064 bytes of a stream's longer messages, and no error.
Another marshaller's streams could be drained but not read. gRPC never reads those, but in a run each call failed.

**Cause.** A packed envelope was opened as two streams in a row, of which `available()` and `read` show only the first. And a message was always read into its envelope.

**Fix.** A packed message is joined into one array, whose stream knows its length. A `Drainable` is drained.

**Cost.** The receiver copies a stream's message of over 1,000 bytes once more. We did not time that.

**Test.** `MarshallerTest`.
