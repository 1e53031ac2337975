// Alarms: accepted outputs that a recall or an audit has shown to be wrong.

import { get } from "../api.js";
import { h } from "../dom.js";
import { card, heading, link, notice, pager, table } from "../parts.js";
import { clock, count, sentence } from "../words.js";

// banner is shown above every page, since nothing on any of them matters more.
export const banner = ({ alarms, nextPage }) =>
  alarms.length > 0 && notice("bad",
    `${nextPage ? "More than " : ""}${count(alarms.length, "accepted output is", "accepted outputs are")} wrong.`,
    link("alarms", {}, "See which, and who vouched."));

export async function alarms(query) {
  const found = await get("alarms", query);
  const voucher = (name) => h("", link("owner", { owner: name.split("/")[0], find: name.split("/")[1] }, name));
  return [
    heading([link("verdicts", {}, "Verdicts")], "Alarms"),
    card("", "",
      table(found.alarms, [
        ["Job", (m) => [link("job", { batch: m.batch, job: m.job }, h("strong", m.job)), h(".note", m.batch)], ".name"],
        ["Vouched for by", (m) => m.workers.map(voucher), ".name"],
        ["Reason", (m) => sentence(m.reason), ".grow.wide"],
        ["Raised", (m) => clock(m.raisedMs), ".number.wide"],
      ], "There are no alarms."),
      pager("alarms", query, found.nextPage),
      h(".foot", h("p", "An alarm means that two owners agreed on a wrong run. Both are in doubt, and are suspended unless drift may explain it. ",
        "The result is never rewritten: ", h("code", "twinstep retry"), " runs the job again."))),
  ];
}
