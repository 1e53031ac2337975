// The chart of what the fleet's slots have been doing.

import { h } from "../dom.js";
import { card } from "../parts.js";
import { clock, count, number, percent } from "../words.js";

// From the bottom of a column to its top.
const classes = [
  ["running", "running", "busy"],
  ["staging", "staging", "warn"],
  ["uploading", "uploading", "drift"],
  ["idle", "idle", "plain"],
  ["trustedBusy", "trusted and busy", "other"],
  ["trustedIdle", "trusted and idle", "good"],
];

const total = (slots) => classes.reduce((sum, [field]) => sum + slots[field], 0);

export function slotChart(counts) {
  const top = Math.max(0, ...counts.map(total));
  if (counts.length < 2 || top === 0) return false;
  const [first, last] = [counts[0], counts.at(-1)];
  const column = (slots, i) => h("",
    {
      title: `${clock(slots.atMs)}: ${classes.map(([field, label]) => `${number(slots[field])} ${label}`).join(", ")}`,
      style: { "flex-grow": slots.atMs - counts[i].atMs },
    },
    classes.map(([field, , tone]) => slots[field] > 0 && h("i", { tone, style: { height: percent(slots[field] / top) } })));
  return card("Slots over time",
    h(".keys", classes.map(([field, label, tone]) => h("span.key", { tone }, h("strong", number(last[field])), ` ${label}`))),
    h(".body", h(".chart",
      h(".plot", h(".gridline", { style: { bottom: "100%" } }, count(top, "slot")), h(".stacks", counts.slice(1).map(column))),
      h(".axis", [0, 0.5, 1].map((at) => h("span", clock(first.atMs + at * (last.atMs - first.atMs))))))));
}
