# Stores warned of an AEAD fragment while shippers connected

**How it showed.** With TLS, stores logged `Insufficient buffer remaining for AEAD cipher fragment (2)`, dozens of times as 300 shippers started. Nothing was lost.

**Cause.** A shipper dials three seeds, and hangs up on those that it does not need once one has answered. If it had not yet read a seed's hello, its engine had no keys, and sent
the alert `user_canceled` in the clear. The store had keys by then, and took those two bytes for a damaged record.

**Fix.** A link that is closed during its handshake sends no alert, unless the handshake has failed. The store sees the end of the stream, which is no news.

**Test.** `TransportTest.aHandshakeThatIsGivenUpEndsWithNoAlertInTheClear`. Before, it read the seven bytes of that alert.
