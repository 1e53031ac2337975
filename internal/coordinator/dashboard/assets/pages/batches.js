// All batches, and one batch with its jobs.

import { get } from "../api.js";
import { h } from "../dom.js";
import { badge, card, figure, finder, heading, link, notice, pager, sorter, table, tabs, tiles, withCode } from "../parts.js";
import { clock, count, duration, number, percent, rate, sentence, unitOf, zone } from "../words.js";
import { runBar } from "./job.js";
import { report } from "./report.js";
import { timeline, timelineToCome } from "./timeline.js";
import { verdictTable } from "./verdicts.js";

const latestFaults = 5;

const ended = (b) => b.accepted + b.bothWrong + b.unresolved;

async function find(query) {
  const { batches, nextPage } = await get("batches", { ...query, zone: zone() });
  return { nextPage, all: batches.map(({ batch, ...rest }) => ({ ...batch, ...rest })) };
}

const wrong = (b) => Math.min(b.alarms, b.accepted);

function progress(b) {
  const parts = { good: b.accepted - wrong(b), bad: b.bothWrong + wrong(b), warn: b.unresolved, busy: (b.percent / 100) * b.jobs - ended(b) };
  return h(".progress", { role: "img", "aria-label": `${b.percent}% done` },
    Object.entries(parts).map(([tone, n]) => n > 1e-6 && h("i", { tone, style: { width: percent(n / b.jobs) } })));
}

const peak = (b) => Math.max(...b.throughput.rates) || 2;

function roundUp(n) {
  const power = 10 ** Math.floor(Math.log10(n));
  return [1, 1.2, 1.6, 2, 3, 4, 5, 6, 8, 10].find((m) => m * power >= n) * power;
}

function bars(b, top) {
  const spanMs = (b.throughput.untilMs - b.submittedMs) / b.throughput.rates.length;
  return h(".bars", b.throughput.rates.map((r, i) =>
    h("i", { title: `${clock(b.submittedMs + i * spanMs)}: ${rate(r)}`, style: { "--height": percent(r / top) } })));
}

function chart(b) {
  const unit = unitOf(peak(b)), top = roundUp(peak(b) * unit) / unit;
  return h(".chart",
    h(".plot", [1, 0.5].map((at) => h(".gridline", { style: { bottom: percent(at) } }, rate(top * at, unit))), bars(b, top)),
    h(".axis", [0, 0.5, 1].map((at) => h("span", clock(b.submittedMs + at * (b.throughput.untilMs - b.submittedMs))))));
}

const left = (b) => (b.outlook?.leftMs ? duration(Math.ceil(b.outlook.leftMs / 1000) * 1000) : "");

function timeLeftTile(b) {
  if (left(b)) return ["Time left", left(b), `until about ${clock(b.throughput.untilMs + b.outlook.leftMs)}`];
  if (b.outlook?.openEndedMs) return ["Time left", "Unknown", `until a run ends; ${duration(b.outlook.openEndedMs)} so far`];
  if (b.work) return ["Time left", "–", `${b.work} wait`];
  return ["Time left", "–", b.reason ? "it is held up" : "no telling yet"];
}

function time(b) {
  if (b.endedMs) return `took ${duration(b.endedMs - b.submittedMs)}`;
  return b.outlook?.openEndedMs ? "length unknown" : left(b) && `${left(b)} left`;
}

export async function batches(query) {
  const [{ all, nextPage }, { verdicts }] = await Promise.all([find({ page: query.page }), get("verdicts", { kind: "fault" })]);
  return [
    heading([], "Batches"),
    card("", "",
      table(all, [
        ["Batch", (b) => [link("batch", { batch: b.name }, h("strong", b.name)), h(".note", clock(b.submittedMs))], ".name"],
        ["State", (b) => badge(b.state)],
        ["Progress", (b) => [progress(b), h(".note", b.reason ? withCode(sentence(b.reason)) : `${number(ended(b))} of ${number(b.jobs)}`)], ".grow"],
        ["Not accepted", (b) => figure(b.bothWrong + b.unresolved, "warn"), ".number.wide"],
        ["Open disputes", (b) => figure(b.openDisputes, "busy"), ".number.wide"],
        ["Rate", (b) => h(".spark", bars(b, peak(b))), ".wide"],
        ["Time", (b) => [time(b), h(".note", rate(b.throughput.rate))], ".number.wide"],
      ], ["No batches yet. ", h("code", "twinstep submit --help"), " shows how to make one."]),
      pager("batches", query, nextPage)),
    verdicts.length > 0 && card("Latest faults", link("verdicts", { kind: "fault" }, "See all"), verdictTable(verdicts.slice(0, latestFaults))),
  ];
}

const openJobs = ({ waits = [], sampled }) =>
  h("ul.open.note", waits.map(({ jobs, words }) => h("li", `${sampled ? "About " : ""}${number(jobs)} open: ${words}.`)));

const filters = { "": "All", JOB_FILTER_OPEN: "Open", JOB_FILTER_DISPUTED: "Disputed", JOB_FILTER_NOT_ACCEPTED: "Not accepted" };

function jobs(query, found) {
  const owners = (job) => job.result?.reason || (job.result?.owners ?? [...new Set(job.attempts.map((a) => a.owner))]).join(", ");
  const doing = (job) => (job.state === "running" ? job.attempts.map((a, i) => a.running && runBar(a.running, `Run ${i + 1}, by ${a.owner}: `)) : owners(job));
  const sorting = (by, title) => sorter("batch", { batch: query.batch, sort: query.sort }, by, title);
  const time = (job) => job.timeMs > 0 && [duration(job.timeMs), !job.result && h(".note", "so far")];
  // A phone has room for one figure beside the time.
  const onPhone = (by) => (query.sort === by ? ".number" : ".number.wide");
  return h(".jobs", card("Jobs", h(".controls", tabs("batch", { batch: query.batch }, "filter", filters, query.filter), finder(query, "Find a job…")),
    table(found?.jobs.map(({ job, ...rest }) => ({ ...job, ...rest })) ?? [], [
      ["Job", (job) => [link("job", { batch: query.batch, job: job.name }, job.name), job.leg?.number > 1 && h(".note", `leg ${job.leg.number}`)], ".name"],
      ["State", (job) => badge(job.state)],
      ["Progress, owners or reason", doing, ".grow.wide"],
      [sorting("JOB_ORDER_ATTEMPTS", "Attempts"), (job) => number(job.attempts.length), onPhone("JOB_ORDER_ATTEMPTS")],
      ["Disputes", (job) => figure(job.disputes.length, "busy"), ".number.wide"],
      [sorting("JOB_ORDER_TIME", "Took"), time, ".number"],
      [sorting("JOB_ORDER_END", "Ended"), (job) => job.result && clock(job.result.endedMs), onPhone("JOB_ORDER_END")],
    ], found ? "No job matches." : "The cluster is still sorting them."),
    query.sort && found && !found.nextPage && query.page && h(".foot", `A sorted list has only jobs that have started, and at most ${number(found.ranked)}.`),
    pager("batch", query, found?.nextPage)));
}

export async function batch(query) {
  const [{ all: [b] }, found, times] = await Promise.all([find({ batch: query.batch }), get("jobs", query), get("timeline", { batch: query.batch })]);
  // While a batch runs well, its progress matters more than its report.
  const trust = await report(query.batch, b), reportLeads = Boolean(b.endedMs || b.alarms || b.paused);
  const running = Math.min(b.outlook?.running ?? 0, b.jobs - ended(b));
  const key = (tone, n, label) => h("span.key", { tone }, h("strong", number(n)), ` ${label}`);
  return [
    heading([link("batches", {}, "Batches")], b.name, badge(b.state),
      Boolean(b.options?.priority) && h("span.note", `priority ${b.options.priority}`),
      b.droppedMs > 0 && h("span.note", `outputs dropped at ${clock(b.droppedMs)}`)),
    h("", b.reason && !b.stopped && notice("warn", running > 0 ? "Part of this batch is waiting." : "This batch is waiting.", withCode(sentence(b.reason)))),
    reportLeads && trust,
    tiles(
      ["Done", `${b.percent}%`, `${number(ended(b))} of ${count(b.jobs, "job")} ended`],
      ended(b) > 0 ? ["Rate", rate(b.throughput.rate), b.endedMs ? "over the whole batch" : "of late"] : ["Rate", "–", "no job has ended yet"],
      b.endedMs ? ["Took", duration(b.endedMs - b.submittedMs), `until ${clock(b.endedMs)}`] : timeLeftTile(b),
      ["Open disputes", number(b.openDisputes), link("verdicts", { batch: b.name }, "See the verdicts")]),
    card("Progress", h(".keys",
      key("good", b.accepted - wrong(b), "accepted"), wrong(b) > 0 && key("bad", wrong(b), "with an alarm"), key("bad", b.bothWrong, "both wrong"), key("warn", b.unresolved, "unresolved"),
      link("batch", { batch: query.batch, filter: "JOB_FILTER_OPEN" }, key("busy", running, "running")), key("plain", b.jobs - ended(b) - running, "waiting")),
      h(".body", progress(b), openJobs(b.open), ended(b) > 0 && chart(b))),
    !reportLeads && trust,
    times ? timeline(query.batch, times) : timelineToCome(),
    jobs(query, found),
  ];
}
