# A shipper dropped a relayed page that the third store lacked

Found by `SilentHoldersTest`, with hosts' clocks on. No release has it.

**How it showed.** A relay and one other store confirmed a page, and lost power together. All living stores had a hole until one of the two returned, and checking waited. Nothing was lost.

**Cause.** The shipper dropped a page once it was confirmed, though it had sent it only to the relay.

**Fix.** It keeps relayed pages for 0.5 to 1 s more, and sends them to a store that says it lacks one.

**Test.** `DispatcherTest.aStoreThatHasMissedAPageGetsItThoughTheOthersHaveConfirmedIt`.
