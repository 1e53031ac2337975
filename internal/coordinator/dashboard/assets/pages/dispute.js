// One dispute: how it narrowed to a step, and what the referee found there.

import { get, Refusal } from "../api.js";
import { h } from "../dom.js";
import { badge, card, download, heading, link, toneOf } from "../parts.js";
import { count, duration, hex, number, percent, word } from "../words.js";
import { sidesOf, verdictOf, workerLink } from "./job.js";

// With more rounds than this, each is drawn on one line.
const fewRounds = 7;

const size = (round) => round.lastState - round.firstState + 1;

// funnel draws each round's states at full width, and beneath it a beam from the
// part in which the two runs first differ to the next round, which magnifies it.
function funnel(rounds, tone) {
  return h(".funnel", { tone: rounds.length > fewRounds && "dense" }, rounds.map((round, i) => {
    const next = rounds[i + 1], single = size(round) === 1;
    const edge = (state) => (state - round.firstState) / size(round);
    const style = next && size(next) < size(round) ? { "--from": percent(edge(next.firstState)), "--to": percent(edge(next.lastState + 1)) } : {};
    return h(".round", { style, tone: single ? "single" : next && size(next) === 1 && "closing" },
      h(".ordinal", h("strong", `Round ${i + 1}`), h("span.note", count(size(round), "state"))),
      h(".span",
        single ? h(".step", { tone }, `step ${number(round.firstState)}`)
          : h(".states", { tone: !next && "asked" }, next && h("i"), h("span", number(round.firstState)), h("span", number(round.lastState))),
        next && h(".beam")));
  }));
}

const hash = (tone, label, note, base64) =>
  h(".hash", { tone }, h("strong", label), h(".note", note), h("code", hex(base64).match(/.{1,8}/g)?.map((group) => h("span", group)) ?? "none"));

function hashes({ worker, ruling }) {
  const { step, before, claimed, correct } = ruling;
  const fingerprint = hex(claimed).length < hex(correct).length;
  return h(".hashes",
    step > 0 ? hash("plain", `State ${number(step - 1)}`, word(ruling.kind) === "retake" ? `Where ${worker} began the step` : "The last on which both runs agree", before)
      : h(".hash.plain", h("strong", "The input"), h(".note", "State 0 follows from it alone")),
    h(".fork"),
    word(ruling.kind) === "retake" ? hash("plain", `State ${number(step)}, by ${worker} again`, "It took the step again, and signed this fingerprint too", correct)
      : hash("good", `State ${number(step)}, by the referee`, "It re-ran this one step", correct),
    hash(toneOf(word(ruling.kind)), `State ${number(step)}, by ${worker}`,
      fingerprint ? "Only its fingerprint: the worker could not reproduce the state" : "What it committed to, and signed", claimed));
}

function finding({ worker, ruling }) {
  switch (word(ruling.kind)) {
    case "wrong-step": return `${worker} got step ${number(ruling.step)} wrong`;
    case "retake": return `${worker} could not repeat its own step ${number(ruling.step)}`;
    case "drift": return `${worker} drifted at step ${number(ruling.step)}`;
    default: return `${worker} contradicted its own root`;
  }
}

function verdictCard(v, pin) {
  const kind = word(v.ruling.kind);
  return card(`Verdict ${v.id}: ${finding(v)}`, badge(kind),
    h(".body", v.ruling.place && h("p", `That step came ${v.ruling.place}.`),
      kind === "bad-proof" ? h("p", "It signed an answer that does not fit the root that it had committed to. No step had to be re-run.") : hashes(v)),
    kind === "drift" ? h(".foot", h("p", v.ruling.buildsDiffer ? "Its build of the program differs from the referee's." : "It summed in another order, within the error that any order may give.",
      " The run does not count, and nobody is blamed."))
      : h(".foot",
        h("p", "Anyone can check this, with no cluster and no trust in it: ", h("code.command", `twinstep verify ${v.id}.evidence --ca ${pin}`)),
        download("Download the evidence", "evidence", { verdict: v.id }, `${v.id}.evidence`)));
}

function title(d, verdicts) {
  if (verdicts.length === 1) return finding(verdicts[0]);
  if (verdicts.length === 2) return `Neither run holds at step ${number(verdicts[0].ruling.step)}`;
  return word(d.state) === "open" ? "Narrowing down a disagreement" : "A dispute that could not finish";
}

// Winning proves one step, not a result, and against a bad proof or a retake not even that.
function side(story, d, verdicts, a) {
  const verdict = verdicts.find((v) => v.attempt === a.id);
  const standing = (verdict && badge(word(verdict.ruling.kind)))
    || (verdicts.some((v) => !["bad-proof", "retake"].includes(word(v.ruling.kind))) && h("span.badge.good", "right on this step"))
    || (a.silent && word(d.state) === "abandoned" && badge("silent"));
  return h(".side", h(".title", h("strong", workerLink(story, a)), standing),
    h(".note", `${a.owner} · root `, h("code", hex(a.root).slice(0, 12))));
}

export async function dispute({ batch, job: name, leg, dispute, attempt }) {
  const story = await get("job", { batch, job: name, leg }), { job } = story, pin = await get("pin");
  const trail = [link("batches", {}, "Batches"), link("batch", { batch }, batch), link("job", { batch, job: name, leg }, name)];
  const d = job.disputes[dispute - 1] ?? job.disputes.find((d) => sidesOf(job, d).some((a) => a.id === attempt && verdictOf(story, d, a)));
  if (!d) {
    // A bad proof can come of handing over an output, with no dispute.
    const alone = story.verdicts.find((v) => v.attempt === attempt);
    if (!alone) throw new Refusal(404, "the job has no such dispute");
    return [heading(trail, finding(alone)), verdictCard(alone, pin)];
  }
  const sides = sidesOf(job, d), verdicts = sides.map((a) => verdictOf(story, d, a)).filter(Boolean);
  const [first, last] = [d.rounds[0], d.rounds.at(-1)];
  const took = count(d.rounds.length, "round") + (verdicts.length > 0 ? ` and ${duration(verdicts[0].issuedMs - first.askedMs)}` : "");
  return [
    heading(trail, title(d, verdicts), verdicts.length === 0 && badge(word(d.state))),
    h(".sides", side(story, d, verdicts, sides[0]), h("span.note", "against"), side(story, d, verdicts, sides[1])),
    card(first === last ? "The first round" : `From ${count(size(first), "state")} to ${number(size(last))}, in ${took}`,
      first !== last && h(".keys", h("span.key.good", "the two runs agree"), h("span.key.busy", "they first differ in here")),
      h(".body", funnel(d.rounds, verdicts.length > 0 ? toneOf(word(verdicts[0].ruling.kind)) : "busy")),
      word(d.state) === "abandoned" && h(".foot", h("p", "A side fell silent or had lost its trace. Silence is never blame: the referee re-runs the section where the two runs part."))),
    verdicts.map((v) => verdictCard(v, pin)),
  ];
}
