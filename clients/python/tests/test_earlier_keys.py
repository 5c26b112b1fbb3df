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

    @unittest.expectedFailure
    def test_a_long_key_with_parts_meets_that_of_an_earlier_probe(self) -> None:
        self.assert_stored_as_before("bucket," + "p" * 1020)
