"""Judges the record of a scenario of scenarios.py, as RULES.md describes. It reads nothing but the record.

    python3 check.py FOLDER

Each rule yields (it holds, what is wrong if not) for every case that it looks at.
"""
import math
import sys
from collections import Counter, defaultdict

from record import load

SMALL_CONSTANT = 4  # of promise 5
ENDED = ("accepted", "both_wrong", "unresolved")
RULES = []


def rule(function):
    RULES.append(function)
    return function


class History:
    """A record, indexed."""

    def __init__(self, events):
        self.events = events
        self.truth = {(e["batch"], e["job"]): e for e in self.all("truth")}
        self.sizes = Counter(batch for batch, _ in self.truth)
        self.workers = {e["name"]: e for e in self.all("worker")}
        self.settled = min((e["time"] for e in self.all("settled")), default=math.inf)
        self.confessed = defaultdict(set)
        for e in self.all("confession"):
            self.confessed[e["worker"], e["attempt"]].add(e["step"])
        # Every different line that was ever shown, and the last one of each job.
        self.results = distinct((call["batch"], line) for call in self.calls("results") for line in call["lines"])
        self.final = {(call["batch"], line["name"]): line for call in self.calls("results") for line in call["lines"]}
        self.first_shown = {(call["batch"], line["name"]): call["time"]
                            for call in reversed(self.calls("results")) for line in call["lines"]}
        self.cancels = self.calls("cancel")
        self.verdicts = distinct(line for call in self.calls("verdicts") for line in call["lines"])
        self.faults = [verdict for verdict in self.verdicts if verdict["kind"] != "drift"]
        self.strangers = {verdict["worker"] for verdict in self.verdicts} - set(self.workers)
        self.workers |= {name: {"party": name, "misbehave": ""} for name in self.strangers}  # honest, for all we know

    def all(self, kind):
        return [e for e in self.events if e["event"] == kind]

    def calls(self, *commands):
        return [call for call in self.all("call") if call["args"][0] in commands]

    def of_batch(self, batch):
        return [self.final.get((batch, f"j{n}"), {}) for n in range(self.sizes[batch])]

    def party(self, owner):
        """All invited parties are one voice. A volunteer's name is PARTY.DIGITS."""
        return "volunteers" if "." in owner else self.workers[owner]["party"] if owner in self.workers else owner

    def cheats(self, worker):
        return self.workers[worker]["misbehave"].split(":")[0] not in ("", "slow", "stall", "reorder")

    def colluded(self, job):
        """Whether two parties who tell the same lies vouched for this job alone, or for one that it was built on.

        Two machines that drift alike are honest, and so are no excuse.
        """
        owners = self.final.get(job, {}).get("owners", [])
        lies = {self.workers.get(owner, {}).get("misbehave") for owner in owners}
        together = len({self.party(owner) for owner in owners}) > 1 and len(lies) == 1 and all(lies) and all(map(self.cheats, owners))
        return together or "parent" in self.truth[job] and self.colluded(tuple(self.truth[job]["parent"]))

    def cancelled(self, batch, line):
        """Whether the line says that the job was cancelled, and somebody had asked for that before it was first shown."""
        if "cancel" not in line.get("reason", ""):
            return False
        return any(call["batch"] == batch and call.get("job", line["name"]) == line["name"]
                   and call["began"] < self.first_shown[batch, line["name"]] for call in self.cancels)

    def is_wrong(self, job, line):
        truth = self.truth[job]
        if line["outcome"] == "accepted":
            return truth["fails"] or line["sha256"] != truth["sha256"]
        return "failed_step" in line and (not truth["fails"] or line["failed_step"] != truth.get("failed_step", line["failed_step"]))


def distinct(items):
    return list({repr(item): item for item in items}.values())


def answered(call):
    return call["status"] in (0, 3)


# Promise 1: what was confirmed is never lost, and never changes.

def facts(call):
    """Splits a reply into (scope, {key: fact}). A reply that is whole shows every fact of its scope."""
    command, lines = call["args"][0], call["lines"]
    if command == "results":
        passing = ("alarm", "recalled", "lost")  # these say how things stand now
        lasting = {line["name"]: {k: v for k, v in line.items() if k not in passing} for line in lines}
        return f"results of {call['batch']}", lasting | {f"alarm on {line['name']}": True for line in lines if line.get("alarm")}
    if command == "verdicts":
        return "verdicts", {line["id"]: line for line in lines}
    return "batches", {line["batch"]: (line["jobs"], line["submitted_ms"]) for line in lines}


def forget(known, event):
    """A restore may forget what was first seen after its backup began, and nothing else."""
    for scope in known.values():
        for key in [key for key, (_, seen) in scope.items() if seen > event["backup_began"]]:
            del scope[key]


@rule
def p1_nothing_shown_changes_or_vanishes(h):
    known = defaultdict(dict)  # scope: {key: (fact, when it was first seen)}
    for e in h.events:
        if e["event"] == "restored":
            forget(known, e)
        if e["event"] != "call" or e["args"][0] not in ("results", "verdicts", "status", "submit"):
            continue
        scope, shown = facts(e)
        for key, fact in shown.items():
            before, _ = known[scope].setdefault(key, (fact, e["time"]))
            yield fact == before, f"{scope}: {key} was {before}, and at {e['time']} is {fact}"
        if answered(e) and e["args"][0] != "submit":
            lacking = [key for key, (_, seen) in known[scope].items() if seen < e["began"] and key not in shown]
            yield not lacking, f"{scope} at {e['time']} lack {lacking}, which were shown before the call began"


@rule
def p1_no_count_goes_back(h):
    """A stale node would show fewer outcomes, or a shorter log, than some call that ended earlier."""
    known = defaultdict(dict)  # what is counted: {count: (None, when it was first seen)}
    for e in h.events:
        if e["event"] == "restored":
            forget(known, e)
        if e["event"] != "call" or not answered(e):
            continue
        counts = {}
        if e["args"][0] in ("status", "wait"):
            counts = {line["batch"]: sum(line[outcome] for outcome in ENDED) for line in e["lines"]}
        elif e["args"][0] == "results":
            counts = {e["batch"]: len(e["lines"])}
        elif e["args"][0] == "checkpoint":
            counts = {"the log": line["log_size"] for line in e["lines"]}
        for what, count in counts.items():
            most = max((n for n, (_, seen) in known[what].items() if seen < e["began"]), default=0)
            yield count >= most, f"{what} had {most} outcomes, and {e['args'][0]} at {e['time']} shows {count}"
            known[what].setdefault(count, (None, e["time"]))


@rule
def p1_history_is_not_rewritten(h):
    for call in h.calls("status", "results", "checkpoint", "receipt", "submit", "wait", "report"):
        if "--accept" not in call["args"]:
            yield "rewritten" not in call["stderr"], f"{call['args']} at {call['time']}: {call['stderr']}"


@rule
def a_batch_is_submitted_whole_and_once(h):
    for call in h.calls("status", "submit"):
        for line in call["lines"]:
            if not line["batch"].startswith("exec-"):
                yield line["jobs"] == h.sizes[line["batch"]], f"{line} should have {h.sizes[line['batch']]} jobs"
        if call.get("other_file"):
            yield call["status"] != 0, f"another file was taken under the name {call['batch']}"
        elif call["args"][0] == "submit" and not h.all("restored"):
            yield call["status"] != 2, f"a sound batch was refused: {call['stderr']}"


@rule
def a_node_catches_up_before_it_follows(h):
    reports = [call for call in h.calls("cluster") if call["lines"]]
    for call in reports:
        since = max((e["time"] for e in h.all("restored") if e["time"] < call["time"]), default=0)
        for line in call["lines"]:
            if line["state"] in ("leader", "follower"):
                started = max((e["time"] for e in h.all("start")
                               if e["name"] == f"node-{line['node']}" and e["time"] < call["began"]), default=0)
                floor = max((earlier.get("applied", 0) for report in reports if since < report["time"] < started
                             for earlier in report["lines"]), default=0)
                yield line["applied"] >= floor, f"at {call['time']}, {line} is behind entry {floor}, from before it started"


# Promise 2: no wrong result.

@rule
def p2_accepted_results_are_right(h):
    for batch, line in h.results:
        job = batch, line["name"]
        if line["outcome"] == "accepted" and not h.colluded(job):
            yield not h.is_wrong(job, line), f"{batch}: {line}, but natively {h.truth[job]}"


@rule
def p2_two_parties_vouch(h):
    for batch, line in h.results:
        if line["outcome"] == "accepted" or "failed_step" in line:
            parties = {h.party(owner) for owner in line["owners"]}
            yield len(parties) > 1, f"{batch}: {line} rests on {parties} alone"


@rule
def p2_downloads_are_what_was_accepted(h):
    for e in h.all("download"):
        due = {line["name"]: line["sha256"] for line in e["lines"]
               if line["outcome"] == "accepted" and not line.get("alarm")}
        yield e["saved"] == due, f"{e['batch']} at {e['time']}: these differ: {set(e['saved'].items()) ^ set(due.items())}"
        yield e["status"] != 0 or len(due) == h.sizes[e["batch"]], f"results --out {e['batch']} exited 0 without every output"
    for call in h.calls("results"):
        if call["began"] > h.settled:
            yield answered(call), f"with every node sound, {call['args']} failed: {call['stderr']}"


@rule
def p2_exec_saves_the_right_outputs(h):
    for e in h.all("exec"):
        yield e["saved"] == e["truth"], f"exec saved {e['saved']}, but natively {e['truth']}"


@rule
def alarms_fall_on_wrong_results_alone(h):
    """Once a colluder is convicted, its results are recalled. Its accomplice vouched for the same wrong ones."""
    exposed = any(h.workers[verdict["worker"]]["misbehave"].startswith("lie") for verdict in h.faults)
    for job, line in h.final.items():
        inherited = "parent" in h.truth[job] and h.final.get(tuple(h.truth[job]["parent"]), {}).get("alarm")
        if line.get("alarm"):
            yield h.is_wrong(job, line) or inherited, f"{job} is right, and has an alarm: {line}"
        elif line["outcome"] == "accepted" and inherited or h.colluded(job) and exposed:
            yield not inherited and not h.is_wrong(job, line), f"{job} is wrong or built on an alarm, and has none: {line}"


# Promise 3: no blame without evidence.

@rule
def p3_only_the_guilty_are_blamed(h):
    for verdict in h.faults:
        yield (verdict["worker"], verdict["attempt"]) in h.confessed and h.cheats(verdict["worker"]), \
            f"{verdict} blames an attempt in which the worker did no wrong"
    for verdict in h.verdicts:
        if verdict["kind"] == "drift":
            yield h.workers[verdict["worker"]]["misbehave"].startswith("reorder"), f"{verdict}: that worker does not drift"
    for line in distinct(line for call in h.calls("workers") for line in call["lines"]):
        if line["name"] in h.workers and not h.cheats(line["name"]):
            yield line["state"] != "barred" and not line["faults"], f"an honest worker is blamed: {line}"


@rule
def p3_the_named_step_is_exact(h):
    for verdict in h.faults:
        if verdict["kind"] in ("wrong-step", "retake"):
            steps = h.confessed.get((verdict["worker"], verdict["attempt"]), ())
            yield verdict["step"] in steps, f"{verdict}, but the worker confessed to step {steps}"


@rule
def p3_evidence_proves_each_fault(h):
    checked = {call["verdict"]["id"]: call for call in h.calls("verify") if "verdict" in call}
    for verdict in [line for call in h.calls("verdicts")[-1:] for line in call["lines"] if line["kind"] != "drift"]:
        call = checked.get(verdict["id"], {"status": None, "stderr": "it was never checked"})
        fits = call["status"] == 0 and all(call["lines"][0][k] == verdict[k] for k in ("attempt", "worker", "owner", "kind", "step"))
        yield fits, f"the evidence does not prove {verdict}: {call.get('lines')} {call['stderr']}"


@rule
def receipts_verify_and_forgeries_do_not(h):
    for call in h.calls("verify"):
        if call.get("spoilt"):
            yield call["status"] == 1, f"a spoilt {call['proof']} got status {call['status']}: {call['args']}"
        elif call["proof"] == "receipt":
            # An alarm may have come between the download and the receipt.
            due = [3] if not call["sound"] or call.get("recalled") else [0, 3] if h.final[call["batch"], call["job"]].get("alarm") else [0]
            yield call["status"] in due, f"the receipt of {call['batch']}/{call['job']} got {call['status']}: {call['stderr']}"


# Promise 4: exactly one outcome, and never a guess.

@rule
def p4_every_job_ends_once(h):
    for job in h.truth:
        yield h.final.get(job, {}).get("outcome") in ("accepted", "both-wrong", "unresolved"), f"{job} has no outcome"
    for call in h.calls("results"):
        names = [line["name"] for line in call["lines"]]
        yield len(names) == len(set(names)), f"{call['batch']} lists a job twice at {call['time']}"
    for call in h.calls("wait"):
        yield answered(call), f"wait {call['batch']} did not return: {call['stderr'][-300:]}"


@rule
def p4_no_outcome_is_guessed(h):
    for batch, line in h.results:
        job = batch, line["name"]
        if line["outcome"] == "both-wrong":
            guilty = {v["attempt"] for v in h.faults if (v["batch"], v["job"]) == job}
            yield len(guilty) >= 2, f"{job} is both-wrong, with faults found in attempts {guilty}"
        elif line["outcome"] == "unresolved" and not h.colluded(job) and not h.cancelled(batch, line):
            yield "failed_step" in line and not h.is_wrong(job, line), f"{batch}: {line}, but natively {h.truth[job]}"
    for e in h.all("failed-files"):
        job = e["batch"], e["job"]
        yield e["sha256"] == h.truth[job]["sha256"] or h.colluded(job), f"{job} failed with other files than natively"


@rule
def wait_and_report_tell_the_truth(h):
    for call in h.calls("wait", "report"):
        lines = h.of_batch(call["batch"])
        accepted = all(line.get("outcome") == "accepted" for line in lines)
        alarms = any(line.get("alarm") for line in lines)
        if call["args"][0] == "wait":
            yield call["status"] != 0 or accepted, f"wait {call['batch']} exited 0, but a job is not accepted"
        for answer in [line["answer"] for line in call["lines"] if "answer" in line]:
            yield answer != "yes" or accepted and not alarms, f"report {call['batch']} says yes"
            yield answer == "no" or not alarms, f"report {call['batch']} says {answer} despite an alarm"


# Promise 5: short disputes.

@rule
def p5_disputes_are_short(h):
    for story in [line for call in h.calls("job") for line in call["lines"]]:
        steps = story.get("ran_steps", story["steps"])  # for a job that runs to its exit, "steps" is only a bound
        most = math.ceil(math.log2(max(steps, 1))) + SMALL_CONSTANT
        for rounds in [len(d.get("rounds", [])) for d in story.get("disputes", [])] + [v["rounds"] for v in story.get("verdicts", [])]:
            yield rounds <= most, f"{story['batch']}/{story['name']} has {steps} steps, and a dispute took {rounds} rounds"


# Receipts of batches, and steering.

@rule
def a_batch_receipt_fits_only_the_real_files(h):
    for call in h.calls("verify"):
        if call["proof"] == "batch":
            due = 1 if "forged" in call else 0 if call["whole"] and not call.get("recalled") else 3
            yield call["status"] == due, f"{call['args']} ({call.get('forged', 'real files')}) got {call['status']}: {call['stderr']}"
    for call in h.calls("receipt"):
        if call.get("whole") and call["began"] > h.settled:
            whole = all(line.get("outcome") == "accepted" and not line.get("alarm") for line in h.of_batch(call["batch"]))
            yield call["status"] == (0 if whole else 3), f"receipt {call['batch']} got {call['status']}: {call['stderr']}"


@rule
def a_cancel_ends_what_it_names(h):
    """That it ends nothing else is in p4_no_outcome_is_guessed."""
    stories = {(line["batch"], line["name"]): line for call in h.calls("job") for line in call["lines"]}
    for call in h.cancels:
        for line in call["lines"]:
            if "job" in call:
                job = call["batch"], call["job"]
                yield h.final.get(job, {}).get("outcome") == "unresolved", f"{job} was cancelled, and is {h.final.get(job)}"
                if not line["attempts"] and job in stories:
                    yield not stories[job]["attempts"], f"{job} was cancelled before it started, and a worker got it"
            else:
                yield sum(line[outcome] for outcome in ENDED) == line["jobs"], f"a cancelled batch has open jobs: {line}"


@rule
def a_cancel_ends_no_recheck(h):
    if any(e["name"] == "doubts" for e in h.all("scenario")):
        replies = [line for call in h.cancels for line in call["lines"]]
        yield any(line["open_recalls"] + line["blocked_recalls"] for line in replies), "no recall was left after any cancel"
        for job, line in h.final.items():
            if job[0] in {reply["batch"] for reply in replies} and h.is_wrong(job, line):
                yield line.get("alarm"), f"{job} is wrong, and got no alarm once its batch was cancelled: {line}"


def statuses(h, call, until):
    """Yields {batch: line} for each status that began after the call, and ended before its batch's next command of `until`."""
    end = min((e["began"] for e in h.calls(*until)
               if e["batch"] == call["batch"] and "job" not in e and e["began"] > call["time"]), default=math.inf)
    for status in h.calls("status"):
        if status["lines"] and call["time"] < status["began"] and status["time"] < end:
            yield {line["batch"]: line for line in status["lines"]}


@rule
def a_paused_batch_starts_no_job(h):
    for call in h.calls("pause"):
        for paused in call["lines"]:
            for status in statuses(h, call, ["resume", "cancel"]):
                line = status[call["batch"]]
                yield line["state"] == "paused" and line["started"] == paused["started"], f"it was {paused}, and then {line}"


@rule
def a_priority_lasts_and_counts(h):
    """The documents promise no exact order. So the batch behind may start up to half of its jobs while the other has some left."""
    for call in h.calls("resume"):
        for resumed in call["lines"]:
            for status in statuses(h, call, ["resume"]):
                line = status[call["batch"]]
                yield line["priority"] == call["priority"] and line["state"] != "paused", f"after {call['args']}: {line}"
                ahead = status.get(call.get("behind"))
                if ahead and ahead["state"] == "running" and ahead["started"] < ahead["jobs"]:
                    yield line["started"] <= (resumed["started"] + line["jobs"]) / 2, f"{line} has overtaken {ahead}"


@rule
def logs_are_right_or_marked_unverified(h):
    running = {e["logs_began"] for e in h.all("still-running")}
    with_recalls = {line["batch"] for call in h.calls("status") for line in call["lines"] if line["recalls"]}
    for call in h.calls("logs"):
        job = call["batch"], call["job"]
        line, native = h.final.get(job, {}), h.truth[job]["printed"]
        if call["status"] != 0:
            yield call["began"] < h.settled, f"with every node sound, {call['args']} failed: {call['stderr']}"
        elif not h.colluded(job):
            out, err = call["printed"]  # err also has twinstep's own remarks
            marked = all(text.startswith("[unverified]") for text in out.splitlines()) \
                and not set(err.splitlines()) & set(native[1].splitlines())
            if marked and "It is recalled" in err and call["batch"] in with_recalls:  # its lines must still be the true ones
                out, err = [text.replace("[unverified] ", "") for text in (out, err)]
            right = out == native[0] and native[1] in err
            if call["began"] in running:
                yield marked, f"{job} had not ended, and a line is not marked: {call['printed']}"
            elif h.first_shown.get(job, math.inf) < call["began"] and ("sha256" in line or "failed_step" in line):
                yield right, f"{job} printed {call['printed']}, but natively {native}"
            else:
                yield marked or right, f"{job} printed {call['printed']}, which is neither marked nor right"


@rule
def a_volunteers_pause_brings_no_blame(h):
    paused = {call["worker"] for call in h.calls("worker") if call["args"][1] == "pause" and call["status"] == 0}
    for name in paused:
        yield all(verdict["worker"] != name for verdict in h.verdicts), f"{name} only paused, and has a verdict"
    for line in distinct(line for call in h.calls("workers") for line in call["lines"] if line["name"] in paused):
        yield line["state"] != "barred" and not line["faults"] and not line["drifts"], f"it only paused: {line}"


@rule
def a_long_run_resumes_after_a_kill(h):
    """Other faults may take a run's disk, or outlast its lease. So it is enough that one resumes; all must end right."""
    if any(e["name"] == "steering" for e in h.all("scenario")):
        yield any(e["said"] for e in h.all("interrupted")), f"no killed run resumed: {h.all('interrupted')}"


@rule
def the_run_was_a_test(h):
    """A record proves nothing if the run stopped early, or if nothing happened in it."""
    yield h.all("finished"), f"the run did not finish: {[e['why'] for e in h.all('stuck')]}"
    yield not h.strangers, f"nothing is known of the workers {h.strangers}: is a machine's record missing?"
    yield h.final and h.faults, "no job ended, or no cheat was caught"
    yield len(h.all("start")) > len({e["name"] for e in h.all("start")}), "no process was ever restarted"
    if any(e["name"] == "colluders" for e in h.all("scenario")):
        yield any(line.get("alarm") for line in h.final.values()), "the colluders brought no alarm"
    if any(e["name"] == "doubts" for e in h.all("scenario")):
        yield any(call.get("forged") == "an output with an alarm" for call in h.calls("verify")), "no alarmed output was tried"
    if any(e["name"] == "steering" for e in h.all("scenario")):
        yield any("[unverified]" in call["printed"][0] for call in h.calls("logs")), "no live line was ever shown"
        for command in ("pause", "resume", "cancel", "worker"):
            yield any(call["status"] == 0 for call in h.calls(command)), f"{command} never worked"
    for e in h.all("exit"):
        yield e["status"] in (-9, -15), f"{e['name']} exited by itself at {e['time']}, with status {e['status']}"


def judge(events, rules=RULES):
    """Returns {rule's name: (cases looked at, complaints)}."""
    history, report = History(events), {}
    for check in rules:
        cases = list(check(history))
        report[check.__name__] = len(cases), [complaint for holds, complaint in cases if not holds]
    return report


def summarise(h):
    last_status = [call["lines"] for call in h.calls("status") if call["lines"]][-1:]
    for title, counts in {
        "jobs": Counter(h.truth[job]["line"]["program"] for job in h.truth),
        "outcomes": Counter(line["outcome"] + " with an alarm" * bool(line.get("alarm")) for line in h.final.values()),
        "verdicts": Counter(verdict["kind"] for verdict in h.verdicts),
        "faults of nodes": Counter(e["kind"] for e in h.all("fault") if e["victims"][0].startswith("node-")),
        "faults of workers": Counter(e["kind"] for e in h.all("fault") if not e["victims"][0].startswith("node-")),
        "also": {"calls": len(h.all("call")), "starts": len(h.all("start")), "misdeeds": len(h.confessed),
                 "chained jobs": sum("parent" in truth for truth in h.truth.values()),
                 "recalls": sum(line["recalls"] for lines in last_status for line in lines)},
    }.items():
        print(f"{title}: " + (", ".join(f"{count} {what}" for what, count in sorted(counts.items())) or "none"))


def main(folder):
    events = load(folder)
    summarise(History(events))
    report = judge(events)
    for name, (cases, complaints) in report.items():
        print(f"{'BROKEN' if complaints else 'held' if cases else '-':7}{name.replace('_', ' '):42}{cases:7} cases")
        for complaint in complaints[:5]:
            print("       ", complaint[:700])
        if len(complaints) > 5:
            print(f"        and {len(complaints) - 5} more")
    return any(complaints for _, complaints in report.values())


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
