// Verdicts, newest first.

import { get } from "../api.js";
import { h } from "../dom.js";
import { badge, card, heading, link, pager, table, tabs } from "../parts.js";
import { clock, number, word } from "../words.js";

export const verdictTable = (all) => table(all, [
  ["Verdict", (v) => link("dispute", { batch: v.batch, job: v.job, attempt: v.attempt }, h("strong", `No. ${v.id}`)), ".tight"],
  ["Kind", (v) => badge(word(v.ruling.kind))],
  ["Worker", (v) => [link("owner", { owner: v.owner, find: v.worker }, v.worker), h(".note", v.owner)], ".name"],
  ["Job", (v) => [link("job", { batch: v.batch, job: v.job }, v.job), h(".note", v.batch)], ".name.wide"],
  ["Step", (v) => word(v.ruling.kind) !== "bad-proof" && number(v.ruling.step), ".number.wide"],
  ["Rounds", (v) => v.rounds, ".number.wide"],
  ["Issued", (v) => clock(v.issuedMs), ".number.wide"],
], "No verdicts.");

const kinds = { "": "All", fault: "Faults", drift: "Drift" };

export async function verdicts(query) {
  const found = await get("verdicts", query), { batch } = query;
  return [
    heading(batch ? [link("batches", {}, "Batches"), link("batch", { batch }, batch)] : [], "Verdicts"),
    card(kinds[query.kind] ?? "All", tabs("verdicts", { batch }, "kind", kinds, query.kind), verdictTable(found.verdicts), pager("verdicts", query, found.nextPage)),
  ];
}
