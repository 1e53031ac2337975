"""Run by lint.sh."""
import itertools
import unittest
from random import Random

from fleet import Machine
from hard_nights import CORE_SHARE, HARD_NIGHTS, NIGHT_CORES
from limit import BITS_PER_OUTPUT_BYTE, Limit, limit, limits, ratios


def quickest_schedule_s(machines: list[Machine], runs_s: list[float]) -> float:
    """Tries every way to give each job's two runs to two machines, each of which must end its runs before it leaves."""
    best_s = float("inf")
    for pairs in itertools.product(itertools.combinations(range(len(machines)), 2), repeat=len(runs_s)):
        ends = [(m, m.joins_s + work_s / m.speed) for i, m in enumerate(machines) if (work_s := sum(s for s, pair in zip(runs_s, pairs) if i in pair))]
        if all(end_s <= m.leaves_s for m, end_s in ends):
            best_s = min(best_s, max(end_s for _, end_s in ends))
    return best_s


class Limits(unittest.TestCase):
    def test_the_work_is_done_by_all_that_could_be_right(self) -> None:
        fleet = [Machine("a", pace=0.5), Machine("b", joins_s=10, leaves_s=20), Machine("trusted", trusted=True), Machine("c", "lie:rate=1,seed=1"),
                 Machine("d", "lie:rate=1,seed=1", turns_s=4), Machine("e", "flip:rate=0.5,seed=1", pace=0.25)]
        self.assertEqual(limit(fleet, [(40 * 0.5 + 10 + 40 + 4 + 40 * 0.25) / 2], 0, 0).work_s, 40)

    def test_the_longest_run_moves_to_a_quicker_machine_when_one_comes(self) -> None:
        fleet = [Machine("a", slots=100, pace=0.5), Machine("b", joins_s=10)]
        self.assertEqual(limit(fleet, [1, 25], 0, 0).s, 10 + 20)

    def test_the_outputs_cross_the_uplinks_and_the_labs_link(self) -> None:
        fleet, output_bytes = [Machine("a", up_mbit=1), Machine("b", up_mbit=3, leaves_s=10)], round(52e6 / BITS_PER_OUTPUT_BYTE)
        self.assertEqual(limit(fleet, [1], output_bytes, 100).s, 10 + 12)
        self.assertEqual(limit(fleet, [1], output_bytes, 2).s, 10 + 32)

    def test_a_later_batch_counts_from_its_submission(self) -> None:
        fleet = [Machine("a", slots=2), Machine("b", slots=2, leaves_s=12), Machine("c", slots=8, leaves_s=5)]
        self.assertEqual(limit(fleet, [2] * 4, 0, 0, at_s=10).s, 2 + 4)

    def test_no_schedule_beats_it_and_some_meet_it(self) -> None:
        rng, closest = Random(1), 0.0
        for _ in range(300):
            fleet = [Machine("a", pace=rng.choice([0.5, 1])), Machine("b"), Machine("c", pace=rng.choice([0.5, 1, 2]), joins_s=rng.randrange(6)),
                     Machine("d", leaves_s=rng.randrange(1, 12))]
            runs_s = [float(rng.randint(1, 6)) for _ in range(rng.randint(1, 3))]
            closest = max(closest, limit(fleet, runs_s, 0, 0).s / quickest_schedule_s(fleet, runs_s))
        self.assertAlmostEqual(closest, 1)

    def test_the_small_batch_that_counts_is_the_worst_for_its_size(self) -> None:
        self.assertEqual(ratios([100, 10, 12], [Limit(50, 1, 1), Limit(1, 2, 1), Limit(1, 1, 4)]), {"ratio": 2, "small_ratio": 5})


class HardNights(unittest.TestCase):
    def test_fit_their_cores_and_leave_time_for_two_runs_in_turn(self) -> None:
        for (name, make), seed in itertools.product(HARD_NIGHTS.items(), range(50)):
            with self.subTest(name, seed=seed):
                load = make(Random(seed))
                fleet = [Machine(**worker) for worker in load["workers"]]
                night, *_ = limits(load, fleet, [[job["run_s"] for job in batch["jobs"]] for batch in load["batches"]])
                self.assertEqual(load, make(Random(seed)))
                self.assertLess(CORE_SHARE * sum(m.speed for m in fleet), 0.85 * NIGHT_CORES)
                self.assertLess(2 * night.longest_s, 1.25 * night.s)
