// The fleet by owner and by party, one owner's workers, and one worker.

import { get, programName, Refusal } from "../api.js";
import { h } from "../dom.js";
import { badge, card, facts, figure, finder, heading, link, notice, pager, sorter, table, tabs, tiles, toneOf } from "../parts.js";
import { clock, count, duration, hex, number, zone } from "../words.js";
import { slotChart } from "./slots.js";
import { verdictTable } from "./verdicts.js";

// What each reason for a standing means.
const meanings = {
  convicted: "It is proved to have given a wrong answer, and gets no more work. Pull it, and send its owner the evidence.",
  timeouts: "It often times out, gives work back, or has a run refuted with no proof, so it gets less. That is no verdict, and fades with good work.",
  drift: "It sums in another order, or failed an admission test. It gets no runs of that program until it passes again.",
  doubted: "Its owner vouched for a wrong result that a drift may explain. It still works, and its results get more checks until the operator reinstates the owner.",
  "no-weight": "Its party has no weight, so it gets no work until the operator declares its slots.",
  "crash-loop": "Its owner's new machines keep dying before they end a run. A new one waits until it has outlived them, and then gets one run.",
  drained: "The operator has it finish what it holds.",
  quarantined: "The operator has taken its work away, and its word no longer counts.",
  suspended: "Its owner is suspended, by the operator or for vouching for a wrong result.",
  revoked: "The token that it enrolled with is revoked.",
};

const suspicion = "timeouts, or runs refuted with no proof";

const summary = (t) => tiles(
  ["Online", `${number(t.online)} of ${number(t.workers)}`, `${count(t.slots, "slot")} · ${number(t.limited)} limited`],
  ["Faults", figure(t.faults, "bad"), `proved · ${number(t.barred)} barred${t.vouchedWrong ? ` · ${number(t.vouchedWrong)} vouched for a wrong output` : ""}`],
  ["Suspicion", figure(t.suspicionMilli / 1000, "warn"), suspicion],
  ["Drift", figure(t.drifts, "drift"), "rounding, no blame"]);

const load = (now, owedMs) => tiles(
  ["Busy slots", number(now.running), `and ${number(now.staging)} staging, ${number(now.uploading)} uploading`],
  ["Idle slots", number(now.idle), "fit to work, with no job"],
  ["Trusted slots", number(now.trustedBusy + now.trustedIdle), `${number(now.trustedBusy)} busy; coordinators count only while busy`],
  ["Trusted work owed", owedMs > 0 ? duration(owedMs) : "None", "as the time of one slot"]);

const slowness = (t) => (t.timesAsLong > 0 ? h("span.toned.warn", `${number(t.timesAsLong)}×`) : h("span.faint", "–"));

const figures = [
  ["vouched", "Vouched for", (t) => number(t.vouched), ".wide"],
  ["faults", "Faults", (t) => figure(t.faults, "bad"), ".wide"], // a phone has the badge "barred"
  ["refuted", "Refuted", (t) => figure(t.refuted, "warn")],
  ["drift", "Drift", (t) => figure(t.drifts, "drift")],
  ["lost", "Lost", (t) => figure(t.lost, "warn")],
  ["slow", "Slow", slowness],
  ["suspicion", "Suspicion", (t) => figure(t.suspicionMilli / 1000, "warn"), ".wide"],
];

const record = (page, query) => figures.map(([by, title, cell, classes = ""]) => [sorter(page, query, by, title), cell, `.number${classes}`]);

const basis = ({ batches, partial }) => (batches.length > 0 || partial) && h(".foot.note", h("p",
  "Refuted runs include those that drifted. Lost ones timed out, or were given back. Slow is how many times as long a machine took as others did for the same jobs, at its worst. ",
  batches.length > 0 && ["Those three are from the latest batches: ", batches.map((batch, i) => [i > 0 && ", ", link("batch", { batch }, batch)]), ". "],
  partial && "The cluster is still adding up a batch."));

const wrongBadge = (text) => h("span.badge", { tone: "bad" }, text);

const workerName = ({ name, status: { state, reason, worker } }, query) => [
  h(".flags", link("worker", { worker: worker.id }, h("strong", name)), " ", badge(state), worker.trusted && badge("trusted"), worker.vouchedWrong && wrongBadge("wrong output")),
  h(".note", [!query.owner && worker.owner, reason].filter(Boolean).join(" · ")),
];

const workerTable = (page, query, rows) =>
  table(rows, [
    [["Worker · ", sorter(page, query, "trusted", "Trusted")], (t) => workerName(t, query), ".name"],
    ["Slots", (t) => t.slots, ".number.wide"],
    ["In hand", (t) => t.status.running, ".number.wide"],
    ...record(page, query),
  ], "No worker matches.");

const workers = (page, query, found) => [workerTable(page, query, found.workers), pager(page, query, found.nextPage), basis(found.basis)];

const flags = (owner) => [
  ["barred", "limited", "trusted"].map((state) => owner[state] > 0 && h("span.badge", { tone: toneOf(state) }, `${number(owner[state])} ${state}`)),
  owner.vouchedWrong > 0 && wrongBadge(`${number(owner.vouchedWrong)} with a wrong output`),
];

export async function fleet(query) {
  const [found, matches, waits, slots] = await Promise.all([get("owners", query), (query.find || query.list) && get("workers", query), get("waits"), get("slots", { zone: zone() })]);
  return [
    heading([], "Fleet", h("span", link("labs", {}, "Labs and shares"), " · ", link("parties", {}, "Parties and weights"))),
    h("", slots.notices?.map((text) => notice("warn", "", text))),
    summary(found.total),
    slots.fleet.slots.length > 0 && load(slots.fleet.slots.at(-1), Object.values(waits.trustedHoursOwed).reduce((sum, hours) => sum + 3_600_000 * hours, 0)),
    h("", slotChart(slots.fleet.slots)),
    h("", !matches && found.worst.length > 0 &&
      card("Workers to look at", link("fleet", { list: "workers" }, "See all"), workerTable("fleet", { list: "workers" }, found.worst))),
    card(matches ? count(matches.total.workers, "worker") : count(found.count, "owner"),
      h(".controls", tabs("fleet", {}, "list", { "": "Owners", workers: "Workers" }, matches ? "workers" : ""), finder(query, "Find a worker or an owner…")),
      matches ? workers("fleet", query, matches) : [
        table(found.owners, [
          ["Owner", (owner) => [link("owner", { owner: owner.name }, h("strong", owner.name)), " ", flags(owner)], ".name.flags"],
          ["Online", (owner) => `${number(owner.online)} of ${number(owner.workers)}`, ".number.wide"],
          ...record("fleet", query),
        ], ["No worker has enrolled. ", h("code", "twinstep owner add NAME --slots N"), " prints a token for one."]),
        pager("fleet", query, found.nextPage),
        basis(found.basis),
      ]),
  ];
}

export async function parties(query) {
  const found = await get("parties", query);
  return [
    heading([link("fleet", {}, "Fleet")], "Parties"),
    card(`${number(found.count)} ${found.count === 1 ? "party" : "parties"}`, "",
      table(found.parties, [
        ["Party", (party) => h("strong", party.name), ".name"],
        ["", (party) => [party.invited && badge("invited"), party.doubt > 0 && badge("in-doubt")], ".wide.flags"],
        ["Owners", (party) => number(party.owners), ".number.wide"],
        ["Slots online", (party) => number(party.onlineSlots), ".number"],
        ["Weight", (party) => number(party.weight), ".number"],
        ["Share", (party) => `${(100 * party.share).toFixed(1)}%`, ".number"],
      ], ["There are no parties yet. ", h("code", "twinstep owner add NAME --slots N"), " registers one."]),
      pager("parties", query, found.nextPage)),
  ];
}

export async function labs(query) {
  const found = await get("labs", query);
  return [
    heading([link("fleet", {}, "Fleet")], "Labs"),
    card(count(found.count, "lab"), "",
      table(found.labs, [
        ["Lab", (lab) => (lab.name ? h("strong", lab.name) : "Batches of no lab"), ".name"],
        ["Running batches", (lab) => number(lab.runningBatches), ".number.wide"],
        ["Highest priority", (lab) => (lab.name ? number(lab.maxPriority) : "any"), ".number.wide"],
        ["Weight", (lab) => number(lab.weight), ".number"],
        ["Share now", (lab) => `${(100 * lab.share).toFixed(1)}%`, ".number"],
      ], ["There are no labs yet. ", h("code", "twinstep token create --role submitter --lab NAME"), " makes one."]),
      pager("labs", query, found.nextPage)),
  ];
}

export async function owner(query) {
  const found = await get("workers", query);
  return [
    heading([link("fleet", {}, "Fleet")], query.owner),
    summary(found.total),
    card(count(found.total.workers, "worker"), finder(query, "Find a worker…"), workers("owner", query, found)),
  ];
}

export async function worker(query) {
  const [found, verdicts] = await Promise.all([get("workers", { worker: query.worker }), get("verdicts", query)]);
  if (found.workers.length !== 1) throw new Refusal(404, "there is no such worker");
  const [tally] = found.workers, { worker, state, reason, slots, running, setAside } = tally.status;
  const admissions = await Promise.all(worker.admissions.map(async (a) => h("",
    await programName(a.program), " ", h("code.note", hex(a.program).slice(0, 12)), " ",
    a.passesNeeded ? `must pass ${count(a.passesNeeded, "test")}` : "admitted")));
  return [
    heading([link("fleet", {}, "Fleet"), link("owner", { owner: worker.owner }, worker.owner)], worker.name, badge(state), worker.trusted && badge("trusted")),
    h("", worker.vouchedWrong && notice("bad", "It vouched for a wrong output.", link("alarms", {}, "See the alarms."), " Its other results were recalled.")),
    h("", meanings[reason] && !(worker.vouchedWrong && reason === "timeouts") && notice(toneOf(state), `This worker is ${state}.`, meanings[reason])),
    tiles(
      ["Vouched for", number(worker.vouched), "accepted jobs"],
      ["Faults", figure(worker.faults, "bad"), "proved"],
      ["Suspicion", figure(worker.suspicionMilli / 1000, "warn"), suspicion],
      ["Drift", figure(worker.drifts, "drift"), "rounding, no blame"]),
    card("Its latest runs", "", facts(["Refuted", figure(tally.refuted, "warn")], ["Lost", figure(tally.lost, "warn")], ["Slow", slowness(tally)]), basis(found.basis)),
    card("Verdicts", "", verdictTable(verdicts.verdicts), pager("worker", query, verdicts.nextPage)),
    card("The worker", "", facts(
      ["Now", slots ? `${count(slots, "slot")}, with ${count(running, "attempt")} in hand${setAside ? `, ${number(setAside)} of them set aside` : ""}` : "offline"],
      ["Enrolled", clock(worker.enrolledMs), worker.trusted && ", and trusted for replays"],
      ["Programs", admissions.length > 0 ? admissions : "none tested yet"])),
  ];
}
