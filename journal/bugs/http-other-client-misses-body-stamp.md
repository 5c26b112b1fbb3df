# A client in another library missed the stamp of an HTTP body

Found by the tester of `clients`, a model. It is the twin of [the stamp for a body](W5-http-streamed-body.md).

**How it showed.** A handler let go between its headers and its body. A Python client accepted `cutwatch-stamp`, as the manual says, and was reported with it.

**Cause.** The later stamp was only in a second header, which just the adapter's client knew.

**Fix.** The two change places. The usual header has the later stamp, and the second has the earlier one. That also names the stamp that it belongs to, since a proxy may copy it beside a stamp of its own.

**Cost.** A client in another library that acts on the headers alone has heard the later stamp, which can hide an overlap.

**Test.** `ResponseBodyTest.aClientInAnotherLibraryNeedsOnlyTheOneHeader` and `aProxysOwnStampIsNotPutOffByTheHeadersThatItCopied`.

**Later.** The second header is gone. That brought the false alarm back for a body that leaves after its headers. Its stamp is now [marked as partial](../http-stamps.md#peers-in-other-libraries), which makes it a doubt.
