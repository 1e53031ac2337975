// Alarms: accepted results that an audit's trusted replay contradicts.

import { get } from "../api.js";
import { h } from "../dom.js";
import { card, heading, link, notice, pager, table } from "../parts.js";
import { clock, count } from "../words.js";

// banner is shown above every page, since nothing on any of them matters more.
export const banner = ({ alarms, nextPage }) =>
  alarms.length > 0 && notice("bad",
    `An audit contradicts ${nextPage ? "more than " : ""}${count(alarms.length, "accepted result")}.`,
    link("alarms", {}, "See which, and who vouched."));

export async function alarms(query) {
  const found = await get("alarms", query);
  const voucher = (name) => h("", link("owner", { owner: name.split("/")[0], find: name.split("/")[1] }, name));
  return [
    heading([link("verdicts", {}, "Verdicts")], "Alarms"),
    card("", "",
      table(found.alarms, [
        ["Job", (m) => [link("job", { batch: m.batch, job: m.job }, h("strong", m.job)), h(".note", m.batch)], ".name"],
        ["Differs in", (m) => (m.accepted.output?.sha256 === m.replayed.output?.sha256 ? "its trace" : "its output")],
        ["Vouched for by", (m) => m.workers.map(voucher), ".name"],
        ["Replay", (m) => [link("job", { batch: m.audit, job: m.auditJob }, m.auditJob), h(".note", m.audit)], ".name.wide"],
        ["Raised", (m) => clock(m.replayed.endedMs), ".number.wide"],
      ], "No audit has raised an alarm."),
      pager("alarms", query, found.nextPage),
      h(".foot", h("p", "An alarm means that two owners agreed on a wrong run. The result is never rewritten: use the replay's output instead."))),
  ];
}
