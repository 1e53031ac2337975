// Whether a batch can be trusted. The sentences are those of `twinstep report`.

import { get } from "../api.js";
import { h } from "../dom.js";
import { link } from "../parts.js";

const tones = { yes: "good", no: "bad", "not-yet": "busy", "check-first": "warn", partly: "warn" };

export async function report(batch, b) {
  const changes = [b.alarms, b.endedMs, b.paused, b.openRecalls > 0, b.blockedRecalls, b.lostOutputs, b.recalls];
  const { answer, headline, next, sections } = await get("report", { batch, changes: changes.join() });
  const line = ({ text, command, job, grave }) =>
    h("p", { tone: grave && "bad" }, text,
      job && [" ", link("job", { batch, job }, "See the job.")],
      command && [" ", h("code.command", command)]);
  // A report is kept for a while, so its counts of a running batch would differ from the page's own.
  const counting = !b.endedMs;
  const linesWithCounts = counting ? { Results: 1, Collusion: Infinity } : {};
  const shown = sections.map(({ title, lines }) => ({ title, lines: lines.slice(linesWithCounts[title]) })).filter(({ lines }) => lines.length > 0);
  return h("section.card.report",
    h(".answer", { tone: tones[answer] }, h(".note", "Can this batch be trusted?"), h("h2", counting && answer === "not-yet" && !b.paused ? "Not yet. Some jobs have not ended." : headline), line(next)),
    h("dl.facts", shown.map(({ title, lines }) => [h("dt", title), h("dd", lines.map(line))])));
}
