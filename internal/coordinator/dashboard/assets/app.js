// The dashboard's loop. An address such as #/job?batch=mon&job=m7 names a page and
// its query. A page is a function that fetches what it needs and returns elements,
// and it is called again every second while the tab is in view.

import { forTeam, get, hasKey, logOut, save, takeKey } from "./api.js";
import { h, show } from "./dom.js";
import { alarms, banner } from "./pages/alarms.js";
import { batch, batches } from "./pages/batches.js";
import { coordinators, health } from "./pages/coordinators.js";
import { dispute } from "./pages/dispute.js";
import { fleet, labs, owner, parties, worker } from "./pages/fleet.js";
import { job } from "./pages/job.js";
import { loggedOut, login } from "./pages/login.js";
import { verdicts } from "./pages/verdicts.js";
import { address, notice } from "./parts.js";
import { sentence } from "./words.js";

const sections = {
  batches: { batches, batch, job },
  verdicts: { verdicts, dispute, alarms },
  fleet: { fleet, labs, owner, parties, worker },
  coordinators: { coordinators },
};

const $ = (selector) => document.querySelector(selector);

function route() {
  const [, name, query] = location.hash.match(/^#\/(\w*)\??(.*)$/) ?? [];
  const section = Object.keys(sections).find((s) => Object.hasOwn(sections[s], name));
  return section ? { section, name, query: Object.fromEntries(new URLSearchParams(query)) } : { section: "batches", name: "batches", query: {} };
}

const message = (title, ...rest) => h(".message", h("h1", title), h("p", rest));

// Whoever could log in could list the batches. A token that is refused only one page is still good.
const isRefused = () => get("batches").then(() => false, (error) => error.status === 403);

let drawn; // the address whose page is on show

async function drawPage() {
  const { hash } = location, { section, name, query } = route();
  let page, trouble;
  try {
    page = await sections[section][name](query);
  } catch (error) {
    if (error.status === undefined) throw error;
    if (error.status === 401 && forTeam) page = login();
    else if (error.status === 403 && forTeam && (await isRefused())) page = await loggedOut(error.message);
    else if (error.status === 401) page = message("This page needs its key", "Run ", h("code", "twinstep dashboard"), " with your token, and open the link that it prints.");
    else if (error.status === 403) page = message("The cluster refuses this token", sentence(error.message));
    else if (error.status === 409) page = message("History was rewritten", sentence(error.message));
    else if (error.status === 404) page = message("Not found", sentence(error.message));
    else trouble = notice("warn", "This page is out of date.", sentence(error.message), " Still trying.");
  }
  if (hash !== location.hash) return;
  show($("#trouble"), trouble);
  if (page || drawn !== hash) show($("main"), page);
  drawn = hash;
  $("#logout").hidden = !forTeam || !hasKey() || Boolean($("form.login"));
  for (const tab of document.querySelectorAll("nav a")) tab.ariaCurrent = tab.hash === address(section) ? "page" : null;
  document.title = [$("h1")?.textContent, "twinstep"].filter(Boolean).join(" · ");
}

const drawHealth = async () => show($("#health"), await get("nodes").then(health, () => null));

// An outage takes no alarm away. The end of a session does.
const drawAlarms = () =>
  get("alarms").then((found) => show($("#alarms"), banner(found)), (error) => error.status === 401 && show($("#alarms"), null));

// A slow answer delays the next question, so a busy cluster is asked less.
async function repeat(draw, gapMs) {
  try {
    if (!document.hidden) await draw();
  } finally {
    setTimeout(repeat, gapMs, draw, gapMs);
  }
}

addEventListener("hashchange", async () => {
  takeKey();
  const arriving = !drawn?.startsWith(`#/${route().name}?`);
  await drawPage();
  const box = $("input[type=search]");
  if (box) box.value = route().query.find ?? "";
  if (arriving) scrollTo(0, 0);
});

addEventListener("input", ({ target }) => {
  if (target.type !== "search") return; // a token must never get into the address
  const { name, query } = route();
  history.replaceState(null, "", address(name, { ...query, find: target.value, filter: "", sort: name === "batch" ? "" : query.sort, page: "" }));
  drawPage();
});

addEventListener("click", ({ target }) => {
  const { call, query, file } = target.closest("[data-file]")?.dataset ?? {};
  if (file) save(call, JSON.parse(query), file).catch((error) => alert(`${file} was not saved: ${error.message}.`));
  if (target.id === "logout") logOut().finally(() => location.reload());
});

takeKey();
repeat(drawPage, 1000);
repeat(drawHealth, 3000);
repeat(drawAlarms, 3000);
