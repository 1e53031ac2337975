// The pieces that pages are made of.

import { search } from "./api.js";
import { h } from "./dom.js";
import { number } from "./words.js";

export const address = (page, query = {}) => `#/${page}?${search(query)}`.replace(/\?$/, "");

export const link = (page, query, ...children) => h("a", { href: address(page, query) }, children);

// Red is kept for what is proved wrong or is down. Drift has a colour of its own,
// because it is not a milder kind of fault.
const tones = {
  good: ["accepted", "active", "done", "follower", "leader", "verified"],
  busy: ["running", "open", "committed", "disputed"],
  warn: ["waiting", "unresolved", "incomplete", "paused", "stopped", "limited", "timed-out", "silent", "recovering", "abandoned", "in-doubt", "failed", "refuted", "recalled", "rechecking", "blocked", "unverified", "lost", "offline"],
  bad: ["both-wrong", "wrong-step", "retake", "bad-proof", "barred", "unreachable", "alarm"],
  drift: ["drift"],
};

export const toneOf = (word) => Object.keys(tones).find((tone) => tones[tone].includes(word)) ?? "plain";

export const badge = (word) => h("span.badge", { tone: toneOf(word) }, word);

// figure shows a count that is good news only when it is zero.
export const figure = (n, tone) => (n ? h("span.toned", { tone }, number(n)) : h("span.faint", "0"));

export const heading = (trail, title, ...beside) =>
  h(".heading", trail.length > 0 && h(".trail", trail), h(".title", h("h1", title), beside));

export const card = (title, aside, ...body) => h("section.card", title && h(".card-head", h("h2", title), aside), body);

export const notice = (tone, title, ...rest) => h(".notice", { tone }, h("strong", title), " ", rest);

// withCode shows as code what a text has between backticks.
export const withCode = (text) => text.split("`").map((part, i) => (i % 2 ? h("code", part) : part));

export const tiles = (...each) =>
  h(".tiles", each.map(([label, value, note]) => h(".tile", h(".label", label), h(".value", value), h(".note", note))));

export const facts = (...each) => h("dl.facts", each.filter(Boolean).map(([term, ...value]) => [h("dt", term), h("dd", value)]));

// table takes columns as [title, cell, classes]. A phone leaves out those that are ".wide".
export function table(rows, columns, none) {
  if (rows.length === 0) return h("p.none", none);
  return h(".scroll", h("table",
    h("thead", h("tr", columns.map(([title, , classes = ""]) => h(`th${classes}`, title)))),
    h("tbody", rows.map((row) => h("tr", columns.map(([, cell, classes = ""]) => h(`td${classes}`, cell(row))))))));
}

// sorter is a column's title, as a link that puts the most of it first, or that goes back to the usual order.
export const sorter = (page, query, by, title) =>
  link(page, { ...query, page: "", sort: query.sort === by ? "" : by }, title, query.sort === by && " ↓");

export const pager = (page, query, nextPage) =>
  (query.page || nextPage) && h(".pager",
    query.page && link(page, { ...query, page: "" }, "First page"),
    nextPage && link(page, { ...query, page: nextPage }, "Next page →"));

// download is a button that saves what a call returns: see app.js.
export const download = (label, call, query, file) =>
  h("button", { "data-call": call, "data-query": JSON.stringify(query), "data-file": file }, label);

// tabs links to the same page with each value of one part of its query.
export const tabs = (page, query, part, titles, current) =>
  h(".tabs", Object.entries(titles).map(([value, title]) =>
    h("a", { href: address(page, { ...query, [part]: value }), "aria-current": value === (current ?? "") }, title)));

// finder is a search box. What is typed goes into the address as "find": see app.js.
export const finder = (query, placeholder) =>
  h("input", { type: "search", value: query.find, placeholder, "aria-label": placeholder, spellcheck: "false" });
