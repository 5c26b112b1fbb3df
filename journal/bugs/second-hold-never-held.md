# A second hold late in a life hid an overlap

Found by the tester of the watch language, a model.

**How it showed.** `lock[$k]@$a AND lock[$k]@$b FOR 2s` ended `never-held` on an overlap of 3 s, if a second thread took a hold less than 2 s before its process ended.

**Cause.** Under `FOR`, an open interval expires before its life ends. `Turns` then took the holder's repeated raise for a new turn, which toggled a track that was up.

**Fix.** `KeyIndex.raise` drops a repeat before it chooses where to keep an interval.

**Cost.** One more look at the group for each rise, and one at the track near the end of a life.

**Test.** `CombinedFormsTest.furtherHoldsLateInALifeEndNoInterval` and `aFurtherHoldOfALoneHolderIsNoIntervalOfItsOwn`.
