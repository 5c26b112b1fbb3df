# `known` missed a comparison with its sides swapped

Found by the tester of the tools, a model.

**How it showed.** With `term@$a = term@$b`, the entry `{a: west, b: east}` did not cover `$a = east, $b = west`.

**Cause.** Terms were compared as text.

**Fix.** `BoundTerm` has both spellings of a comparison.

**Cost.** None.

**Test.** `BindingsTest`.
