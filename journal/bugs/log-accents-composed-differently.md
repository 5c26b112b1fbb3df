# An accent that was composed differently hid an event

Found by a model that saved a flags file in many ways.

**How it showed.** A pattern with `é` as two characters did not match a log that has it as one, or the reverse: a false `never-held`. If only one host's differed, nothing was said.

**Cause.** Names and keys were compared in NFC, but patterns and the text of events were not.

**Fix.** Both are.

**Cost.** A pattern that spells a combining mark as an escape, as in `e\u0301`, must be written with the letter itself, and [is refused](log-escape-that-nfc-replaces.md) otherwise.

**Test.** `LogTest.anAccentMatchesHoweverItIsComposed`.
