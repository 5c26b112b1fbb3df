"""The checker compares keys as they are stored, whichever release stored them."""

import unittest

from cutwatch.encoding import storable, storable_parts


class EarlierKeysTest(unittest.TestCase):
    def assert_stored_as_before(self, key: str) -> None:
        """Before history version 4, a key was stored as any other text."""
        self.assertEqual(storable_parts(key), storable(key))

    def test_a_key_that_was_not_cut_or_has_one_part_keeps_its_spelling(self) -> None:
        for key in ("bucket," + "p" * 1017, "e\u0301,\u0301e", "p" * 5000, "row\udcc8"):
            self.assert_stored_as_before(key)

    def test_any_other_had_a_spelling_by_which_the_checker_knows_it(self) -> None:
        """That is a digest, after a comma or at the limit. The checker's `OldKeysTest` has the gap."""
        for key in ("bucket," + "p" * 1020, "\U0001f600" * 300 + ",x", "row\udcc8,write"):
            before = storable(key)
            self.assertNotEqual(storable_parts(key), before)
            self.assertRegex(before, "~[0-9a-f]{16}$")
            self.assertTrue("," in before or len(before.encode()) >= 1021)
