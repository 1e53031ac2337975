"""Where a hard night's time went, and why its last jobs were last."""
from collections import Counter
from collections.abc import Iterator

from fleet import Machine, Row
from stories import HALF_MOST_LAST, Story, first_and_last, slashed, spread
from trial import Trial

LAST_JOBS = 3


def uses(trial: Trial, until_s: float, last_run_s: dict[str, float]) -> Counter[str]:
    """Shares out the time of the machines that `ideal_s` counts, each times its speed. A moment has one use: the first here that fits."""
    spent: dict[str, float] = dict.fromkeys(("computing", "disk", "sending", "waiting", "out_of_work"), 0)
    for (begin, before), (end, after) in zip(trial.meters, trial.meters[1:]):
        for i in before:
            if end <= until_s and (machine := trial.rig.machines[i]).counts(end):
                left = end - begin
                for use, then, now in zip(spent, before[i], after[i]):
                    # A quota's periods do not end with the samples, so a machine may seem to compute for a little longer than one.
                    part = now - then if use == "computing" else max(0, min(left, now - then))
                    spent[use], left = spent[use] + part * machine.speed, left - part
                spent["waiting" if begin < last_run_s[f"w{i}"] else "out_of_work"] += left * machine.speed
    return Counter(spent)


def causes(story: Story, run_s: float, machines: dict[str, Machine], blamed: set[str], limit_s: float) -> Iterator[str]:
    """Yields what held a job up. `run_s` is its bare time at speed 1."""
    fleet_runs = [(run, machines[run.worker]) for run in story.runs if not run.trusted]
    if story.runs[0].granted_s + 2 * run_s > 1.25 * limit_s:
        yield "started-late"
    if story.name in blamed:
        yield "lie"
    if any(not run.rooted and m.leaves_s < story.outcome_s for run, m in fleet_runs):
        yield "lost"
    if any(run.rooted and run_s / m.speed - run_s > 0.2 * limit_s for run, m in fleet_runs):
        yield "slow-machine"
    if any(run.rooted and run.ended_s - run.granted_s - 1.2 * run_s / m.speed > 0.1 * limit_s for run, m in fleet_runs):
        yield "queued"
    if story.last_root_s > story.outcome_s:
        yield "recall"
    elif len(story.runs) > 2:
        yield f"{len(story.runs)}-runs"
    if story.outcome_s - story.last_root_s > 0.1 * limit_s:
        yield "delivery"


def tell(trial: Trial, stories: list[Story], runs_s: dict[str, float], verdicts: list[Row], limit_s: float) -> dict[str, float]:
    """Prints the account of the first batch, and returns its figures."""
    machines, wall_s = {f"w{i}": m for i, m in enumerate(trial.rig.machines)}, trial.saved["b0"]
    stayed = [name for name, m in machines.items() if m.counts(wall_s)]
    first, last = first_and_last(stories, machines, wall_s)
    first_s, last_s = dict(zip(machines, first)), dict(zip(machines, last))
    ends, last_runs = spread((s.ended_s for s in stories), *HALF_MOST_LAST), spread((last_s[name] for name in stayed), *HALF_MOST_LAST)
    print("phases, half / 90% / last, in seconds from `submit`:")
    print("  a machine has its first job, after it joins:", slashed(spread((first_s[n] - machines[n].joins_s for n in stayed if last_s[n]), *HALF_MOST_LAST)))
    print("  a machine ends its last run:", slashed(last_runs))
    print(f"  a job ends: {slashed(ends)}; the download ends at {wall_s:.2f}")
    spent = uses(trial, ends[1], last_s)
    shares = {use: seconds / sum(spent.values()) for use, seconds in spent.items()}
    print("honest machines, until 90% of the jobs had ended:", ", ".join(f"{use} {share:.1%}" for use, share in shares.items()))
    blamed, last_jobs = {v["job"] for v in verdicts if v["batch"] == "b0"}, sorted(stories, key=lambda s: -s.ended_s)[:LAST_JOBS]
    for s in last_jobs:
        print(f"  {s} | a bare run {runs_s[s.name]:.1f}")
    print("the last jobs:", ", ".join("+".join(causes(s, runs_s[s.name], machines, blamed, limit_s)) or "none" for s in last_jobs))
    return {"half_s": ends[0], "most_s": ends[1], "all_s": ends[2], "half_idle_s": last_runs[0], **shares,
            "runs_a_job": sum(len(s.runs) for s in stories) / len(stories)}
