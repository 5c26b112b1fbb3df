# Python stored an enum's name as the key

Found by the tester of the cases' twins, a model.

**Showed as** a false `never-held`: one process led `Shard.EU`, which equals `"eu"`, and another led `"eu"`.

**Cause.** `str(key)` gives a member's name.

**Fix.** A member that equals its value stands for it. At first every member did, so those of two plain enums became one key, as the tester of the newest probes, a model, found.

**Cost.** A watch that named `Shard.EU` must name `eu`.

**Test.** `test_a_key_that_is_an_enum_is_its_value`.
