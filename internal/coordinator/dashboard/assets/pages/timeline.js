// Where a batch's time has gone. Every figure and sentence is that of `twinstep timeline`.

import { h } from "../dom.js";
import { card, link, table, withCode } from "../parts.js";
import { count, duration, number, percent, sentence } from "../words.js";

const span = (s) => (s === undefined ? "" : s >= 1 && s < 100 ? `${s.toFixed(1)} s` : duration(1000 * s));

const tenths = (share) => (share ? `${(100 * share).toFixed(1)}%` : "");

const useTones = { SLOT_USE_COMPUTING: "busy", SLOT_USE_FETCHING: "warn", SLOT_USE_UPLOADING: "drift", SLOT_USE_ANSWERING: "good", SLOT_USE_OTHER_BATCHES: "other" };

const causeTones = {
  JOB_CAUSE_RUNNING: "busy", JOB_CAUSE_LOST_RUN: "warn", JOB_CAUSE_DISPUTE: "bad", JOB_CAUSE_TRUSTED_REPLAY: "good", JOB_CAUSE_UPLOAD: "drift", JOB_CAUSE_QUEUED: "other",
};

const toneOf = (use) => useTones[use.use] ?? "plain";

// along returns where a moment is in the batch's time.
const along = (t, s) => percent(Math.min(s / t.seconds, 1));

function stacks(t, uses, top, titled) {
  const column = (_, i) => h("",
    {
      title: titled && `${span(i * t.columnSeconds)}: ${uses.filter((u) => u.slots[i] >= 0.05).map((u) => `${number(u.slots[i])} ${u.words}`).join(", ")}`,
      style: { flex: `0 0 ${along(t, Math.max(Math.min(t.columnSeconds, t.seconds - i * t.columnSeconds), 0))}` },
    },
    uses.map((u) => u.slots[i] > 0 && h("i", { tone: toneOf(u), style: { height: percent(u.slots[i] / top) } })));
  return h(".stacks", uses[0].slots.map(column));
}

function chart(t, uses, top) {
  const limit = t.limitSeconds > 0 && t.limitSeconds < t.seconds && h(".limit", { style: { left: along(t, t.limitSeconds) } }, h("span", "limit"));
  return h(".body", h(".chart",
    h(".plot", h(".gridline", { style: { bottom: "100%" } }, count(Math.round(top), "slot")), stacks(t, uses, top, true), h(".marks", limit)),
    h(".axis", [0, 0.5, 1].map((at) => h("span", at ? span(at * t.seconds) : "0")))));
}

function useTable(t, counted, top) {
  const leastShare = 0.0005;
  return table(t.slotTime.filter((u) => !u.share || u.share >= leastShare), [
    ["Slots were", (u) => h("span.key", { tone: toneOf(u) }, u.words), ".grow"],
    ["Over time", (u) => counted.includes(u) && h(".spark", stacks(t, [u], top)), ".wide"],
    ["Slot time", (u) => span(u.slotSeconds), ".number.wide"],
    ["Share", (u) => tenths(u.share), ".number"],
    ["Until 90% had ended", (u) => tenths(u.shareUntilNinety), ".number.wide"],
  ]);
}

const partBar = (parts) => h(".progress", parts.map((p) =>
  h("i", { tone: causeTones[p.cause] ?? "plain", title: `${span(p.seconds)} ${p.words}`, style: { flex: `${p.seconds / parts.reduce((sum, q) => sum + q.seconds, 0)}` } })));

const machine = (m) => (m.worker.startsWith("referee/") ? m.worker : link("worker", { worker: m.id }, m.worker));

export function timeline(batch, t) {
  const counted = t.slotTime.filter((u) => u.share > 0 && u.slots.length > 0);
  const top = Math.max(0, ...(counted[0]?.slots.map((_, i) => counted.reduce((sum, u) => sum + u.slots[i], 0)) ?? []));
  const phases = t.phases.filter((p) => p.halfS !== undefined);
  const spreads = [["A job, from its first grant", t.jobSeconds], ["A run", t.runSeconds]].filter(([, s]) => s);
  return h("section.card.times",
    h(".card-head", h("h2", "Where the time went")),
    h(".body", h("p", t.summary), h("ul", t.findings.map((finding) => h("li", withCode(finding))))),
    top > 0 && t.seconds > 0 && chart(t, counted, top),
    t.slotTime.length > 0 && useTable(t, t.seconds > 0 ? counted : [], top),
    t.holdups.length > 0 && table(t.holdups, [
      ["Held up because", (hold) => withCode(sentence(hold.reason)), ".prose"], ["From", (hold) => span(hold.fromS), ".number"], ["Until", (hold) => span(hold.untilS), ".number"],
    ]),
    phases.length > 0 && table(phases, [
      ["Phase", (p) => p.words, ".grow"], ["Half", (p) => span(p.halfS), ".number"], ["90%", (p) => span(p.ninetyS), ".number"], ["Last", (p) => span(p.lastS), ".number"],
    ]),
    spreads.length > 0 && table(spreads, [
      ["Time of", ([words]) => words, ".grow"],
      ["Typical", ([, s]) => span(s.typical), ".number"], ["Slowest 1%", ([, s]) => span(s.slowestPercent), ".number"], ["Longest", ([, s]) => span(s.longest), ".number"],
    ]),
    t.meanJob.length > 0 && h(".body", h(".keys", "The mean job:",
      t.meanJob.map((p) => h("span.key", { tone: causeTones[p.cause] ?? "plain" }, h("strong", span(p.seconds)), ` ${p.words}`))), partBar(t.meanJob)),
    t.lastJobs.length > 0 && table(t.lastJobs, [
      [t.lastJobs[0].endedS === undefined ? "Oldest open jobs" : "Last jobs", (j) => link("job", { batch, job: j.job }, j.job), ".name"],
      ["Why", (j) => [partBar(j.parts), h(".note", sentence(j.why))], ".prose"],
      ["Started", (j) => span(j.startedS), ".number.wide"], ["Ended", (j) => span(j.endedS), ".number.wide"],
    ]),
    t.slowMachines.length > 0 && table(t.slowMachines, [
      ["Slow machines", machine, ".grow"], ["Runs", (m) => number(m.runs), ".number"], ["Times as long as others", (m) => number(m.timesAsLong), ".number"],
    ]),
    t.failingMachines.length > 0 && table(t.failingMachines, [
      ["Failing machines", machine, ".grow"], ["Runs lost", (m) => number(m.lostRuns), ".number"], ["Runs refuted", (m) => number(m.refutedRuns), ".number"],
    ]),
    t.jobsThatLostRuns.length > 0 && h(".body", "Jobs that lost a run, from the first: ", t.jobsThatLostRuns.map((job, i) => [i > 0 && ", ", link("job", { batch, job }, job)])));
}

// A node may take seconds over the first reading of a million jobs, and the rest of the page does not wait for that.
export const timelineToCome = () => card("Where the time went", "", h("p.none", "The cluster is still adding it up."));
