// The coordinators, each by its own account. This page needs no leader.

import { get } from "../api.js";
import { h } from "../dom.js";
import { address, badge, card, heading, notice, table } from "../parts.js";
import { count, number, word } from "../words.js";

const state = (node) => (node.status ? word(node.status.state) : "unreachable");

function assess(nodes) {
  const up = nodes.filter((node) => ["leader", "follower"].includes(state(node))).length;
  const spare = up - (Math.floor(nodes.length / 2) + 1);
  if (spare < 0 || !nodes.some((node) => state(node) === "leader")) {
    return { tone: "bad", brief: "No leader", detail: "Nothing new is accepted until a majority is back. What was accepted stands." };
  }
  return {
    tone: up === nodes.length ? "good" : "warn",
    brief: `${up} of ${nodes.length} up`,
    detail: spare > 0 ? `The cluster can lose ${count(spare, "node")} and carry on.` : "Losing a node now would pause the work.",
  };
}

export function health(nodes) {
  const { tone, brief, detail } = assess(nodes);
  return h("a.key", { tone, href: address("coordinators"), title: detail }, brief);
}

function note({ status, error }) {
  if (!status) return error;
  const notes = [
    status.waitingFor.length > 0 && `waiting to hear from node ${status.waitingFor.join(" and ")}`,
    status.missingBlobs > 0 && `fetching ${count(status.missingBlobs, "blob")}`,
  ];
  return notes.filter(Boolean).join("; ");
}

export async function coordinators() {
  const nodes = await get("nodes"), { tone, brief, detail } = assess(nodes);
  const field = (name) => (node) => node.status && number(node.status[name]);
  return [
    heading([], "Coordinators"),
    notice(tone, `${brief}.`, detail),
    card("", "", table(nodes, [
      ["Node", (node) => [h("strong", `Node ${node.number}`), h(".note", node.address)], ".tight"],
      ["State", (node) => [badge(state(node)), h(".note", note(node))], ".grow"],
      ["Workers", field("workers"), ".number"],
      ["Term", field("term"), ".number.wide"],
      ["Entries applied", field("applied"), ".number.wide"],
    ])),
  ];
}
