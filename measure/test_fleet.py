"""Run by lint.sh. `accept smoke` tests the rest."""
import unittest
from random import Random

from fleet import Machine, capacity, declared_slots, ideal_s, trusted
from miniatures import MINIATURES


class Ideal(unittest.TestCase):
    def test_counts_only_the_capacity_that_was_there(self) -> None:
        fleet = [Machine("a", slots=4, leaves_s=10), Machine("a", slots=4, joins_s=20), Machine("b", "slow:factor=2,seed=1"),
                 Machine("c", "lie", turns_s=5), Machine(**trusted(8))]
        self.assertEqual(ideal_s(fleet, 4 * 10 + 4 * 10 + 30 / 2 + 5, cores=32), 30)
        self.assertEqual(declared_slots(fleet), {"a": 4, "b": 1, "c": 1, "trusted": 0})

    def test_an_owner_that_grows_is_declared_at_its_full_size(self) -> None:
        self.assertEqual(declared_slots([Machine("a"), Machine("a", joins_s=5), Machine("a", joins_s=6, leaves_s=7), Machine("a", joins_s=8)]), {"a": 3})

    def test_counts_no_more_than_the_cores(self) -> None:
        self.assertEqual(ideal_s([Machine("a", slots=8)], 100, cores=2), 50)

    def test_refuses_a_fleet_that_leaves_too_soon(self) -> None:
        self.assertRaises(ValueError, ideal_s, [Machine("a", leaves_s=10)], 11, 1)


class Proportions(unittest.TestCase):
    def test_are_those_of_the_full_nights(self) -> None:
        for name, runs_a_slot, departures_a_run in ("lab_night_replaced", 80_000 / 3000, 0.05 / 4), ("large_night", 5, 0.1 * 1.5):
            with self.subTest(name):
                load = MINIATURES[name](Random(1), 256)
                jobs, fleet = load["batches"][0]["jobs"], [Machine(**worker) for worker in load["workers"]]
                present, run_s = sum(m.counts(0) for m in fleet), sum(job["run_s"] for job in jobs) / len(jobs)
                left = sum(m.leaves_s < 20 * run_s for m in fleet)
                self.assertAlmostEqual(2 * len(jobs) / capacity(fleet, 0, 256) / runs_a_slot, 1, delta=0.05)
                self.assertAlmostEqual(left / present / 20 / departures_a_run, 1, delta=0.1)
