// One job: its attempts and disputes on a timeline.

import { get, programName } from "../api.js";
import { h } from "../dom.js";
import { badge, card, download, facts, figure, heading, link, notice, table, toneOf } from "../parts.js";
import { clock, count, duration, hex, number, percent, sentence, text, word } from "../words.js";
import { verdictTable } from "./verdicts.js";

const maxInputShown = 400, maxOutputRead = 32 << 20;

const soFar = ({ share, ranMs, setAside }) =>
  (setAside ? "set aside for now: " : "") + (share === undefined ? `${duration(ranMs)} so far, length unknown` : `${Math.floor(100 * share)}% after ${duration(ranMs)}`);

// runBar shows how far a run is, by its worker's word. One of unknown length gets no bar.
export const runBar = (running, who) => [
  running.share !== undefined && h(".progress", { role: "img", "aria-label": "the run's progress" }, h("i.busy", { style: { width: percent(running.share) } })),
  h(".note", who, soFar(running)),
];

function attemptState({ job, state }, a) {
  if (a.verdict !== "0") return word(a.verdictKind);
  if (a.refuted) return "refuted";
  if (a.finishedBy !== "0") return "lost";
  if (a.root && a.root === job.result?.root) return state;
  if (a.offline) return "offline";
  if (word(a.state) === "running" && !a.running) return "queued";
  return a.silent ? "silent" : word(a.state);
}

// The coordinators' own pool is no part of the fleet, and has no page.
export const workerLink = (story, a) =>
  (a.owner === "referee" ? story.workers[a.worker] : link("worker", { worker: a.worker }, story.workers[a.worker]));

export const sidesOf = (job, d) => [d.left, d.right].map((id) => job.attempts.find((a) => a.id === id));

// verdictOf returns what this dispute found against an attempt. One that won here
// may lose later, and nobody disputes again after a verdict.
export function verdictOf({ job, verdicts }, d, a) {
  const last = job.disputes.findLast((other) => other.left === a.id || other.right === a.id);
  const verdict = verdicts.find((v) => v.attempt === a.id);
  return d === last && word(d.state) === "ruled" && verdict?.rounds === d.rounds.length ? verdict : undefined;
}

function attemptLane(story, a, nowMs) {
  const state = attemptState(story, a);
  const notes = [
    a.running && `at step ${number(a.running.step)}, by its own word`,
    a.root && ["root ", h("code", hex(a.root).slice(0, 12))],
    story.notes[a.id],
  ];
  const toMs = a.endedMs || nowMs;
  return {
    who: [workerLink(story, a), h(".note", a.owner), h(".note", `attempt ${a.id}`)], state, notes, fromMs: a.grantedMs, toMs,
    queuedMs: (Number(a.runUs) > 0 || !a.endedMs) && !a.running && !a.offline ? Math.max(0, toMs - a.grantedMs - Number(a.runUs) / 1000) : 0,
    // The timeline has room for the rest of a run, so that its bar fills as it goes. One of unknown length stays half way, and fades out.
    leftMs: a.running ? (toMs - a.grantedMs) * (1 / Math.max(a.running.share ?? 0.5, 1e-4) - 1) : 0, running: a.running,
  };
}

function disputeLane(story, query, d, index, nowMs) {
  const sides = sidesOf(story.job, d), state = word(d.state);
  const ruledMs = sides.map((a) => verdictOf(story, d, a)?.issuedMs).find(Boolean);
  return {
    who: [link("dispute", { ...query, dispute: index + 1 }, `Dispute ${index + 1}`), h(".note", count(d.rounds.length, "round"))],
    state, notes: [sides.map((a) => story.workers[a.worker]).join(" against ")],
    fromMs: d.rounds[0].askedMs, toMs: state === "open" ? nowMs : ruledMs ?? d.rounds.at(-1).askedMs, queuedMs: 0,
  };
}

function timeline(story, query) {
  const { job } = story, nowMs = Date.now();
  if (job.attempts.length === 0) return h("p.none", "No worker has been given this job.");
  const lanes = [...job.attempts.map((a) => attemptLane(story, a, nowMs)), ...job.disputes.map((d, i) => disputeLane(story, query, d, i, nowMs))];
  lanes.sort((a, b) => a.fromMs - b.fromMs);
  const fromMs = lanes[0].fromMs, spanMs = Math.max(1, (job.result?.endedMs ?? 0) - fromMs, ...lanes.map((lane) => lane.toMs + (lane.leftMs ?? 0) - fromMs));
  const openEnded = lanes.some(({ running }) => running && !running.share);
  const place = (startMs, endMs) => ({ left: percent((startMs - fromMs) / spanMs), width: percent(Math.max(0, endMs - startMs) / spanMs) });
  return h(".body.timeline",
    lanes.map(({ who, state, notes, fromMs, toMs, queuedMs, running }) => h(".lane",
      h(".name", who),
      h(".stretch",
        h(".track", { tone: toneOf(state) },
          h("i.queued", { style: place(fromMs, fromMs + queuedMs) }),
          h(running && running.share === undefined ? "i.fading" : "i", { style: place(fromMs + queuedMs, toMs) })),
        h(".note", [running ? soFar(running) : state !== "queued" && duration(toMs - fromMs - queuedMs), ...notes].filter(Boolean).map((note, i) => [i > 0 && " · ", note]))),
      h(".state", badge(state)))),
    h(".lane", h(".name"), h(".stretch.axis", h("span", clock(fromMs)), !openEnded && [h("span", `+${duration(spanMs / 2)}`), h("span", `+${duration(spanMs)}`)])));
}

function outcome({ job: { result, alarm }, notYetUsable, whyOpen }) {
  if (!result) return whyOpen && notice("plain", "No outcome yet.", sentence(whyOpen));
  if (alarm && result.reason && result.owners.length > 0) return notice("bad", "This failure is false. Run the job again.", sentence(result.reason));
  if (result.reason) return notice(toneOf(word(result.outcome)), `No result, as of ${clock(result.endedMs)}.`, sentence(result.reason));
  if (alarm) return notice("bad", "This output is wrong. Do not use it.", `It was accepted at ${clock(result.endedMs)}, on the word of ${result.owners.join(" and ")}.`);
  if (notYetUsable) return notice("warn", "Accepted, but do not use it yet.", sentence(notYetUsable));
  return notice("good", `Accepted at ${clock(result.endedMs)},`, `on the word of ${result.owners.join(" and ")}.`);
}

// The rest of the page is about the last leg that is listed.
const legs = ({ job, earlierLegs }, query) => card("Legs", query.leg && link("job", { ...query, leg: "" }, "See the latest"),
  table([...earlierLegs, job], [
    ["Leg", (leg) => (leg === job ? h("strong", `Leg ${leg.leg.number}, below`) : link("job", { ...query, leg: leg.leg.number }, `Leg ${leg.leg.number}`)), ".name"],
    ["From step", (leg) => number(Number(leg.leg.after) + 1), ".number.wide"],
    ["Attempts", (leg) => (leg.attempts.length > 2 ? figure(leg.attempts.length, "warn") : leg.attempts.length), ".number"],
    ["Disputes", (leg) => figure(leg.disputes.length, "busy"), ".number"],
    ["On the word of", (leg) => leg.result?.owners.join(" and "), ".grow.wide"],
    ["Ended", (leg) => leg.result && clock(leg.result.endedMs), ".number.wide"],
  ]));

const digest = (content) => [count(content.size, "byte"), h(".note", "SHA-256 ", h("code", hex(content.sha256)))];

function inputFile({ name, from, outputOf, pack }) {
  const [batch, job] = outputOf.split("/");
  const origin = outputOf ? [from === "." ? " is the output of " : ` is ${from} from `, link("job", { batch, job }, outputOf)] : ` from a pack of ${count(pack.size, "byte")}, which may hold other files too`;
  return h("", h("code", name), h("span.note", origin));
}

// An executable runs to its exit, so its job's steps are only a bound.
const executableSteps = ({ spec, result }) =>
  result?.root ? [number(result.steps), h("span.note", ` of at most ${number(spec.steps)}`)] : `at most ${number(spec.steps)}`;

const downloads = (batch, { name, result }, dropped) => [
  dropped ? h("span.note", "Its output has been dropped.") : download(result.reason ? "Download what it wrote before it failed" : "Download the output", "output", { batch, job: name }, result.files ? `${name}.tar` : name),
  download("Download the receipt", "receipt", { batch, job: name }, `${name}.receipt`),
];

// What an ended job has printed is read from its whole output, so that is fetched once, and only if it is small.
let lastEnded = {};

async function logOf(query, { result, alarm }) {
  if (!result) return get("log", query);
  if (result.output?.size > maxOutputRead) return { origin: "Its output is large, so it is not read here. Use twinstep logs." };
  const key = JSON.stringify([query.batch, query.job, alarm]);
  if (lastEnded.key !== key) lastEnded = await get("log", query).then((log) => ({ key, log }), (error) => ({ log: { origin: sentence(error.message) } }));
  return lastEnded.log;
}

function logCard(log) {
  const streams = ["stdout", "stderr"].filter((name) => log[name]?.text);
  return card("What it printed", streams.length > 0 && badge(log.verified ? "verified" : "unverified"),
    h(".body", h("p.note", log.origin),
      streams.map((name) => [h("h3.note", name, log[name].cut && " (only its end)"), h(".log", h("pre", log[name].text))])));
}

export async function job(query) {
  const story = await get("job", query), { job } = story, { input, args, files, variables } = job.spec;
  const isExecutable = job.spec.bundle?.diskBytes > 0, written = job.result?.files;
  return [
    heading([link("batches", {}, "Batches"), link("batch", { batch: query.batch }, query.batch)], job.name, badge(story.state)),
    h("", outcome(story)),
    h(".downloads", job.result?.output && !job.alarm && !query.leg && downloads(query.batch, job, story.dropped)),
    job.leg && legs(story, query),
    card(job.drawn ? "Attempts (drawn for a trusted replay)" : "Attempts",
      h(".keys", h("span.key.plain.queued", "queued on the worker"), h("span.key.plain", "running")), timeline(story, query)),
    story.verdicts.length > 0 && card("Verdicts", "", verdictTable(story.verdicts)),
    isExecutable && !query.leg && logCard(await logOf(query, job)),
    card("The run", "", facts(
      ["Program", await programName(job.spec.program), h(".note", h("code", hex(job.spec.program)))],
      ["Steps", isExecutable ? executableSteps(job) : [number(job.spec.steps), h("span.note", ` over states of ${count(job.spec.stateBytes, "byte")}`)]],
      args.length > 0 && ["Arguments", h("code", args.join(" "))],
      variables.length > 0 && ["Environment", h("code", variables.join(" "))],
      files.length > 0 && ["Files", files.map(inputFile)],
      input.size > 0 && ["Input", input.inline && input.size <= maxInputShown ? h("code", text(input.inline)) : digest(input)],
      story.recall && ["Recall", badge(word(job.recall)), " ", sentence(story.recall)],
      job.result?.output && ["Output", written && `${count(written.count, "file")}, `, digest(written ?? job.result.output)])),
  ];
}
