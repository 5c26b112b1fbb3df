# A sole voter resigned after a pause, and an emoji in its directory stopped it for good

Found by a model that read the libraries' sources.

**How it showed.** Each pause of over 0.5 s began a term, and the next write took 0.4 to 0.5 s. With an emoji in `--dir`, a node answered 503 for ever.

**Cause.** In Ratis 3.2.2 one setting is both how long a deposed leader sits out, which we shortened, and the pause after which a leader resigns. And RocksDB gets its paths in JNI's form of UTF-8, which differs above U+FFFF.

**Fix.** Ratis reads the setting twice, before and after it asks for the state machine, so it is shortened in between. A path that RocksDB cannot spell is refused before anything is written.

**Tests.** `SoleNodeTest`.
