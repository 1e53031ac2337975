// Drives every page in headless Chromium, against one real cluster whose story
// the tests tell in order. Run it with `npm ci && npm test`. CHROMIUM names a
// browser that is not on the PATH, and SCREENSHOTS a directory for a picture of
// each page in each look.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { chromium } from "playwright-core";
import { Cluster, until } from "./cluster.js";

const looks = {
  light: { colorScheme: "light", width: 1200 },
  dark: { colorScheme: "dark", width: 1200 },
  phone: { colorScheme: "light", width: 360 },
};

// As hostile as the coordinators let a job's name be.
const oddName = "' onclick='alert(1)' &amp; #%2F ${x} &page=+";
const markup = `<img src=x onerror=alert(1)>"'</td><script>alert(2)</script>`;

const refutedRuns = "td:nth-child(6) .toned";

const cluster = new Cluster();
let browser, page, link, origin, problems = [];

async function newPage(options) {
  const fresh = await browser.newPage({ ignoreHTTPSErrors: true, viewport: { width: 1200, height: 800 }, deviceScaleFactor: process.env.SCREENSHOTS ? 2 : 1, ...options });
  fresh.on("console", (m) => ["error", "warning"].includes(m.type()) && problems.push(m.text()));
  fresh.on("pageerror", (error) => problems.push(error.stack));
  fresh.on("dialog", (dialog) => problems.push(`a dialog: ${dialog.message()}`));
  fresh.on("request", (r) => r.url().replace(/^blob:/, "").startsWith(origin) || problems.push(`a request to ${r.url()}`));
  return fresh;
}

const see = (text, on = page) => on.getByText(text).first().waitFor();
const referees = (action) => Promise.all([1, 2, 3].map((n) => cluster.do("workers", action, `referee/node-${n}`)));
const follow = (name) => page.getByRole("link", { name, exact: true }).first().click();
const titled = (name) => page.getByRole("heading", { level: 1, name }).waitFor();
const rows = (n) => page.waitForFunction((n) => document.querySelectorAll(".card:not(.times) tbody tr").length === n, n);

async function downloaded(button) {
  const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: button }).click()]);
  return download.path();
}

// visit loads a page afresh, so that nothing of the last one can pass for it.
async function visit(name, query = {}) {
  await page.goto("about:blank");
  await page.goto(`${origin}/#/${name}?${new URLSearchParams(query)}`);
  await page.locator("h1").waitFor();
}

// inspect requires that the page fits each look, and shows no leftovers of JavaScript.
async function inspect(name) {
  assert.doesNotMatch(await page.locator("body").innerText(), /undefined|NaN|Infinity|\[object|\bnull\b|\bfalse\b|Invalid Date/);
  for (const [look, { colorScheme, width }] of Object.entries(looks)) {
    await page.emulateMedia({ colorScheme });
    await page.setViewportSize({ width, height: 600 });
    assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), `${name} is too wide for ${look}`);
    const cut = await page.evaluate(() => [...document.querySelectorAll(".foot")].filter((foot) => foot.scrollWidth > foot.clientWidth).map((foot) => foot.innerText));
    assert.deepEqual(cut, [], `${name} is cut off for ${look}`);
    if (process.env.SCREENSHOTS) await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}-${look}.png`), fullPage: true });
  }
  await page.setViewportSize({ width: 1200, height: 800 });
}

// rewriting runs look while the API's answers pass through edit, a JSON reviver.
async function rewriting(edit, look) {
  await page.route("**/api/*", async (route) => route.fulfill({ json: JSON.parse(await (await route.fetch()).text(), edit) }));
  try {
    await look();
  } finally {
    await page.goto("about:blank");
    await page.unrouteAll({ behavior: "ignoreErrors" });
  }
}

// An outage is logged by the browser itself, and is no error of the page's.
const forgiveFailedRequests = () => (problems = problems.filter((p) => !p.startsWith("Failed to load resource")));

before(async () => {
  await cluster.start(3);
  link = await cluster.dashboard();
  origin = new URL(link).origin;
  browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"]).toString().trim() });
  page = await newPage();
});

after(() => Promise.all([browser?.close(), cluster.stop()]));

afterEach(() => assert.deepEqual(problems.splice(0), []));

test("the link opens an empty cluster, and its key leaves the address bar", async () => {
  await page.goto(link);
  await see("No batches yet");
  assert.equal(page.url(), `${origin}/#/batches`);
  await inspect("empty");
  await follow("Fleet");
  await see("No worker has enrolled");
});

test("a batch says why it waits, and moves on without a reload", async () => {
  await cluster.submit("first", [oddName, "plain"], 1000);
  await visit("batch", { batch: "first" });
  await see("No worker is online.");
  await page.locator(".times").getByText("No worker is online.", { exact: true }).waitFor();
  await referees("drain"); // on a busy machine they would stand in for the second party
  await cluster.hire("fjord-1", "fjord-cloud");
  await see("Only one party is online.");
  await inspect("waiting");
  await cluster.hire("campus-7", "university");
  await see("Every job is accepted.");
  await referees("reinstate");
  await follow(oddName);
  await titled(oddName);
  await see("on the word of fjord-cloud and university");
});

test("a batch's page says where its time went, long after the wait has ended", async () => {
  await visit("batch", { batch: "first" });
  const [{ findings, last_jobs: last, holdups }] = await cluster.list("timeline", "first"), times = page.locator(".times");
  assert.match(holdups[0].reason, /no worker is online/);
  await times.getByText("No worker is online.", { exact: true }).waitFor();
  const shown = await times.innerText();
  for (const text of [...findings, ...last.map(({ why }) => why.slice(1))]) assert.ok(shown.includes(text.replaceAll("`", "")), `the page lacks "${text}"`);
  assert.ok(await times.locator(".plot .stacks i").count() > 0, "nothing is drawn");
  await inspect("timeline");
  await times.getByRole("link", { name: "plain" }).click();
  await titled("plain");
});

test("a running job shows its progress and what it prints, and one that failed shows its verified log", async () => {
  await cluster.submitChatty("short", { unlucky: 13 });
  await visit("job", { batch: "short", job: "unlucky" });
  await see("unstable");
  await page.locator(".badge", { hasText: /^verified$/ }).waitFor();
  assert.match(await page.locator(".log").first().innerText(), /^day 1 is done\n[^]*day 13 is done\n$/);
  await see("from a pack of");
  await inspect("failed-job");
  await page.route("**/api/log*", (route) => route.abort(), { times: 1 });
  await visit("job", { batch: "short", job: "unlucky" });
  await page.locator(".badge", { hasText: /^verified$/ }).waitFor();
  forgiveFailedRequests();

  await cluster.submitChatty("endless", { e1: 2e9 });
  await visit("batch", { batch: "endless" });
  await see("so far, length unknown");
  await see("until a run ends");
  await inspect("unknown-length");
  await follow("e1");
  await page.locator(".badge", { hasText: "unverified" }).waitFor();
  await see("<b>spinning up</b>");
  const shown = await page.locator(".log").first().innerText();
  await until("more lines", async () => (await page.locator(".log").first().innerText()) !== shown);
  await inspect("running-job");
  await cluster.do("cancel", "endless", "e1");
  await see("It has ended with no output");
});

test("a lost run that another attempt has finished is shown as lost", () => {
  const note = "lost after step 512, and finished by attempt 99";
  const lose = (_, story) => {
    const first = story?.job?.attempts?.[0];
    if (first) story.notes[Object.assign(first, { finishedBy: "99", runUs: "0" }).id] = note;
    return story;
  };
  return rewriting(lose, async () => {
    await visit("job", { batch: "first", job: "plain" });
    await see(note);
    assert.equal(await page.locator(".timeline .badge", { hasText: "lost" }).count(), 1);
  });
});

test("a failed job's attempts are not called accepted", async () => {
  await visit("job", { batch: "short", job: "unlucky" });
  await see("No result");
  assert.equal(await page.locator(".timeline .badge", { hasText: "accepted" }).count(), 0, "a badge says accepted");
  const [{ attempts }] = await cluster.list("job", "short", "unlucky"), { note } = attempts.find((a) => a.root);
  assert.ok(note && (await page.locator(".timeline").innerText()).includes(note), `the page lacks "${note}"`);
});

test("a page that has had no answer for a minute says so", async (t) => {
  const stalled = await newPage();
  t.after(() => stalled.close());
  await stalled.clock.install();
  await stalled.goto(link);
  await see("first", stalled);
  await stalled.route("**/api/*", () => {});
  await stalled.waitForRequest("**/api/batches*");
  await stalled.clock.runFor(64_000);
  await see("This page is out of date.", stalled);
});

test("a busy batch counts as running only what has a slot", async () => {
  await cluster.submit("busy", Array.from({ length: 40 }, (_, i) => `b${i}`), 2e6, "nx=128 ny=128");
  await visit("batch", { batch: "busy" });
  await page.locator(".key", { hasText: /^2 running$/ }).waitFor();
  await page.locator(".key", { hasText: /^38 waiting$/ }).waitFor();
  await see("until about");
  await until("two bars", async () => (await page.locator(".card:not(.times) td .progress").count()) === 2);
  assert.equal(await page.locator("td .badge", { hasText: "running" }).count(), 2);
  assert.doesNotMatch(await page.locator(".report").innerText(), /of 40|40 jobs|Collusion/);
  await inspect("busy");
  await see(/\d+ open: a worker has it to run/);
  await cluster.do("cancel", "busy");
});

test("a run whose worker has been killed is shown as offline", async () => {
  await cluster.submit("orphaned", ["o1", "o2"], 2e8, "nx=32 ny=32");
  const running = async (job) => (await cluster.list("job", "orphaned", job))[0].attempts.some((a) => a.worker === "campus-7" && /at step [1-9]/.test(a.note));
  let job;
  await until("a run on campus-7", async () => (job = (await running("o1") && "o1") || (await running("o2") && "o2")));
  await visit("job", { batch: "orphaned", job });
  await cluster.kill("campus-7");
  await see(/its worker is offline, and had come to step \d+/);
  await inspect("offline");
  await cluster.do("cancel", "orphaned");
  await cluster.hire("campus-7", "university");
});

test("a batch's jobs are paged, searched and filtered", async () => {
  await cluster.hire("bargain", "cheap-cycles", "lie:step=73211");
  await cluster.hire("old-ram", "olaf", "flip");
  await cluster.hire("forger", "cheap-cycles", "badproof:seed=1"); // with the same seed, it would collude with old-ram
  await cluster.hire("odd-sums", "university", "reorder:rate=0.3");
  await cluster.submit("monday", Array.from({ length: 60 }, (_, i) => `m${String(i).padStart(5, "0")}`), 200_000);
  await visit("batch", { batch: "monday" });
  await see("until about");
  await inspect("running");
  await cluster.do("wait", "monday");
  await see("60 of 60 jobs");
  await until("the disputes", async () => (await cluster.list("status", "monday"))[0].open_disputes === 0);
  await inspect("batch");
  await follow("Next page →");
  await see("m00025");
  await page.getByRole("searchbox").pressSequentially("m0005");
  await rows(10);
  for (const [part, found] of [["57", 1], ["M0004", 10]]) {
    await page.getByRole("searchbox").fill(part);
    await rows(found);
  }
  await follow("Disputed");
  await see((await cluster.list("verdicts", "monday"))[0].job);
  await follow("Not accepted");
  await see("No job matches.");
  await visit("batches");
  await inspect("batches");
});

test("a batch's jobs are sorted by their times, ends and attempts, over several pages", async () => {
  const jobs = [];
  for (let at = "", more = true; more; more = at) {
    const found = await page.evaluate(async (at) => (await import("/api.js")).get("jobs", { batch: "monday", page: at }), at);
    jobs.push(...found.jobs.map(({ job }) => job));
    at = found.nextPage;
  }
  assert.equal(jobs.length, 60);
  const amounts = { Took: (j) => j.result.endedMs - j.attempts[0].grantedMs, Ended: (j) => j.result.endedMs };
  const names = () => page.locator(".jobs td.name a").allInnerTexts();
  for (const [column, amount] of Object.entries(amounts)) {
    const sorted = jobs.toSorted((a, b) => amount(b) - amount(a)).map((j) => j.name);
    await visit("batch", { batch: "monday" });
    await page.locator(".jobs").getByRole("link", { name: column }).click();
    await see(`${column} ↓`);
    assert.deepEqual(await names(), sorted.slice(0, 25));
    await follow("Next page →");
    await see("First page");
    assert.deepEqual(await names(), sorted.slice(25, 50));
  }
  await follow("Attempts");
  await see("Attempts ↓");
  const attempts = (await page.locator(".jobs td:nth-child(4)").allInnerTexts()).map(Number);
  assert.ok(attempts[0] > 2, "a liar's job is not the first");
  await inspect("sorted");
  await page.getByRole("searchbox").fill("m00057");
  await rows(1);
});

test("the report names those at fault, and the faults can be listed without the drift", async () => {
  await cluster.do("wait", "monday");
  const [{ headline }] = await cluster.list("report", "monday"), faults = await cluster.list("verdicts", "monday", "--kind", "fault");
  await visit("batch", { batch: "monday" });
  await page.locator(".report h2", { hasText: headline }).waitFor();
  for (const v of faults) await see(`${v.owner}/${v.worker} was convicted`);
  await inspect("report");
  await follow("See the verdicts");
  await follow("Faults");
  await page.getByRole("heading", { name: "Faults" }).waitFor();
  await rows(faults.length);
  await follow("Drift");
  await rows((await cluster.list("verdicts", "monday", "--kind", "drift")).length);
});

const pin = async () => (await cluster.list("checkpoint"))[0].ca;

test("a job's output can be downloaded, with a receipt that verifies it", async () => {
  await cluster.do("results", "first", "--out", "first");
  await visit("job", { batch: "first", job: "plain" });
  const output = await downloaded("Download the output");
  assert.deepEqual(readFileSync(output), readFileSync(join(cluster.dir, "first/plain")));
  await cluster.do("verify", await downloaded("Download the receipt"), "--output", output, "--ca", await pin());
  await inspect("downloads");
});

test("each verdict leads to its dispute, and to evidence that verifies", async () => {
  const verdicts = await cluster.list("verdicts");
  for (const kind of ["wrong-step", "bad-proof"]) assert.ok(verdicts.some((v) => v.kind === kind), kind);
  await visit("verdicts");
  await inspect("verdicts");
  for (const v of verdicts.slice(-25)) {
    await follow("Verdicts");
    await follow(`No. ${v.id}`);
    const card = page.locator(".card", { hasText: `Verdict ${v.id}: ${v.worker}` });
    await card.waitFor();
    // A forger can also give itself away outside any dispute, with an output or as a witness.
    const [{ disputes }] = await cluster.list("job", v.batch, v.job);
    const disputed = disputes.some((d) => d.state === "ruled" && [d.left, d.right].includes(String(v.attempt)));
    const alone = v.kind === "bad-proof" && !disputed;
    if (alone) assert.equal(v.rounds, 1, "a verdict of several rounds has lost its dispute");
    assert.equal(await page.locator(".round").count(), alone ? 0 : v.rounds);
    assert.equal(await card.locator(".hash code").count(), v.kind === "bad-proof" ? 0 : 3);
    if (v.kind !== "bad-proof") assert.equal(await page.locator(".step").last().innerText(), `step ${v.step.toLocaleString("en")}`);
    await inspect(`dispute-${v.worker}`);
    if (v.kind === "drift") continue;
    await see(`--ca ${await pin()}`, card);
    const [download] = await Promise.all([page.waitForEvent("download"), card.getByRole("button").click()]);
    assert.match(await cluster.do("verify", await download.path(), "--ca", await pin()), new RegExp(v.worker));
  }
});

test("the fleet leads from an owner to the worker to pull, and to a job's timeline", async () => {
  await visit("fleet");
  await see("2 barred");
  await inspect("fleet");
  await follow("Parties and weights");
  await see("cheap-cycles");
  await inspect("parties");
  await visit("fleet");
  await follow("Labs and shares");
  await titled("Labs");
  await inspect("labs");
  await visit("fleet");
  await follow("cheap-cycles");
  await titled("cheap-cycles");
  await inspect("owner");
  await follow("bargain");
  await see("This worker is barred.");
  await inspect("worker");
  await page.getByRole("link", { name: /^m0/ }).first().click();
  await see("Dispute 1");
  await see(/^ocean/);
  await inspect("job");
  await follow("Dispute 1");
  await see("Round 1");
});

test("the fleet can be sorted, marks trusted workers, and knows no owner that is not there", async () => {
  const workers = await cluster.list("workers"), first = () => page.locator("tbody tr strong").first().innerText();
  const most = Math.max(...workers.map((w) => w.vouched)), busiest = workers.filter((w) => w.vouched === most).map((w) => w.name);
  await visit("fleet", { find: "/" });
  assert.ok(!busiest.includes(await first()), "the worst is also the busiest");
  await follow("Vouched for");
  await see("Vouched for ↓");
  assert.ok(busiest.includes(await first()));
  await cluster.do("workers", "trust", "fjord-1");
  await visit("owner", { owner: "fjord-cloud" });
  await page.locator(".badge", { hasText: /^trusted$/ }).waitFor();
  await cluster.do("workers", "untrust", "fjord-1");
  await visit("owner", { owner: "nobody" });
  await titled("Not found");
  await page.goto("about:blank");
  forgiveFailedRequests();
});

test("the fleet's page leads with the workers to look at, and sorts by their refuted runs", async () => {
  await visit("fleet");
  const worst = page.locator(".card", { hasText: "Workers to look at" });
  await worst.locator("tr", { hasText: "bargain" }).locator(refutedRuns).waitFor();
  await worst.getByRole("link", { name: "Refuted" }).click();
  await see("Refuted ↓");
  const counts = (await page.locator("td:nth-child(6)").allInnerTexts()).map(Number);
  assert.deepEqual(counts, counts.toSorted((a, b) => b - a));
  assert.ok(counts[0] > 0 && counts.at(-1) === 0);
  await inspect("workers");
  await rewriting((field, value) => (field === "timesAsLong" ? 6.5 : value), async () => {
    await visit("fleet", { list: "workers" });
    await see("6.5×");
  });
});

test("a job's page has its legs, its recall, and no download once it has been dropped", async () => {
  await cluster.submit("legged", ["walker"], 3000, undefined, "--leg", "1000");
  await cluster.do("wait", "legged");
  await visit("job", { batch: "legged", job: "walker" });
  await see("Leg 3, below");
  await inspect("legs");
  await follow("Leg 1");
  await see("Leg 1, below");
  const [{ attempts }] = await cluster.list("job", "legged", "walker", "--leg", "1");
  await see(`attempt ${attempts[0].attempt}`);

  await cluster.do("audit", "first", "--share", "1");
  await cluster.do("drop", "first");
  await visit("job", { batch: "first", job: "plain" });
  await see("A third party or a trusted replay came to the same result.");
  await see("Its output has been dropped.");
  assert.equal(await page.getByRole("button", { name: "Download the output" }).count(), 0);
});

test("a dispute of many rounds is drawn whole", async () => {
  const [v] = (await cluster.list("verdicts")).filter((v) => v.worker === "bargain");
  const halvings = Array.from({ length: 19 }, (_, i) => 2 ** (18 - i))
    .map((size) => ({ firstState: v.step - (v.step % size), lastState: Math.min(200_000, v.step - (v.step % size) + size - 1) }));
  const edit = (field, value) => {
    if (field !== "rounds") return value;
    return Array.isArray(value) ? halvings.map((round) => ({ ...value[0], ...round })) : halvings.length;
  };
  await rewriting(edit, async () => {
    await visit("dispute", { batch: v.batch, job: v.job, attempt: v.attempt });
    await see("Round 19");
    await inspect("long-dispute");
  });
});

test("a dispute with a silent side ends with no blame", async () => {
  await cluster.kill("campus-7", "odd-sums", "bargain", "old-ram", "forger");
  await cluster.withdraw("university", "cheap-cycles", "olaf");
  await cluster.hire("clam", "oyster", "mute");
  await cluster.submit("quiet", ["hush"], 20_000);
  await visit("job", { batch: "quiet", job: "hush" });
  await follow("Dispute 1");
  await see("Round 1");
  await inspect("open-dispute");
  await titled("A dispute that could not finish");
  await inspect("abandoned-dispute");
  await cluster.hire("pearl", "diver");
  await cluster.do("wait", "quiet");
  await visit("job", { batch: "quiet", job: "hush" });
  await see("refuted in steps");
  await visit("fleet", { find: "clam" });
  await page.locator("tr", { hasText: "clam" }).locator(refutedRuns).waitFor();
});

test("jobs that were not accepted are listed with their reasons", async () => {
  await cluster.kill("fjord-1", "clam", "pearl");
  await cluster.withdraw("fjord-cloud", "oyster", "diver");
  await cluster.hire("left", "lefty", "lie:seed=1,step=500");
  await cluster.hire("right", "righty", "lie:seed=2,step=500");
  await cluster.submit("doomed", Array.from({ length: 500 }, (_, i) => `d${i}`), 1000);
  await until("a verdict", async () => (await cluster.list("verdicts", "doomed")).length > 0);
  await cluster.do("cancel", "doomed");
  await visit("batch", { batch: "doomed" });
  await see("The batch was cancelled by admin.");
  await follow("Not accepted");
  await rows(25);
  await inspect("stopped");
  await page.getByRole("searchbox").fill((await cluster.list("verdicts", "doomed"))[0].job);
  await see("both workers were wrong at step 500");
  await page.getByRole("searchbox").fill("d499");
  await page.getByRole("row", { name: /d499 unresolved the batch was cancelled/ }).waitFor();
  await follow("See the verdicts");
  await page.getByRole("link", { name: /^No\./ }).last().click();
  await titled("Neither run holds at step 500");
  await inspect("both-wrong");
});

test("an alarm is shown above every page", async () => {
  await cluster.withdraw("lefty", "righty");
  await cluster.hire("b", "bonnie", "lie:seed=7,step=200000");
  await cluster.hire("c", "clyde", "lie:seed=7,step=200000");
  // A trusted replay would take the place of a liar that is late, and expose both.
  await referees("drain");
  await cluster.submit("rigged", ["heist"], 400_000, "nx=4 ny=4");
  await cluster.do("wait", "rigged");
  await referees("reinstate");
  await assert.rejects(cluster.do("audit", "rigged"), /1 alarm/);
  await visit("fleet");
  await see("1 accepted output is wrong.");
  await follow("See which, and who vouched.");
  await see("bonnie/b");
  await inspect("alarms");
  await follow("heist");
  await see("This output is wrong. Do not use it.");
  await visit("batch", { batch: "rigged" });
  await see("No, because 1 accepted output is wrong.");
  await inspect("report-alarm");
  assert.equal(await page.locator(".progress .good").count(), 0);
  await follow("See the job.");
  await see("This output is wrong.");
  assert.equal(await page.getByRole("button", { name: "Download the output" }).count(), 0);
  await visit("fleet", { find: "Bonnie" });
  await see("Idle slots");
  await page.locator(refutedRuns).waitFor();
  await follow("b");
  await see("It vouched for a wrong output.");
  assert.doesNotMatch(await page.locator("main").innerText(), /That is no verdict/);
});

test("a team logs in over TLS, and each member sees only their own lab", async (t) => {
  const own = { page, origin };
  t.after(async () => {
    await page.close();
    ({ page, origin } = own);
  });
  await cluster.submit("ice:floes", ["f1"], 1000);
  await cluster.do("cancel", "ice:floes");
  const token = await cluster.do("token", "create", "--role", "reader", "--lab", "ice", "--name", "anna");
  await own.page.goto("about:blank");
  origin = new URL(await cluster.teamDashboard()).origin;
  page = await newPage();
  const logIn = async (text) => {
    await page.getByLabel("Token").fill(text);
    await page.getByRole("button", { name: "Log in" }).click();
  };
  const statusWith = (key) => page.evaluate(async (key) => (await fetch("api/batches", { headers: { Authorization: `Bearer ${key}` } })).status, key);

  await visit("batches");
  await titled("Log in");
  await logIn(await cluster.do("owner", "add", "olaf"));
  await see("role does not allow this");
  await inspect("login");
  await logIn(token);
  await see("ice:floes");
  const key = await page.evaluate(() => localStorage.getItem("key"));
  assert.ok(!JSON.stringify([await page.context().storageState(), page.url()]).includes(token));
  assert.doesNotMatch(await page.locator("body").innerText(), /monday|rigged|is wrong/);
  await inspect("team");
  await visit("batch", { batch: "monday" });
  await titled("Not found");

  assert.equal(await statusWith(key), 200);
  await page.getByRole("button", { name: "Log out" }).click();
  await titled("Log in");
  assert.equal(await statusWith(key), 401);

  await logIn(token);
  await titled("Not found");
  await cluster.do("token", "revoke", (await cluster.list("token")).find(({ holder }) => holder === "anna").id);
  await see("The token has been revoked.");
  await see("You have been logged out.");
  await page.locator("#health:empty").waitFor({ state: "attached" });
  await page.goto("about:blank");
  forgiveFailedRequests();
});

// The coordinators refuse such names, but the page must not count on that.
test("hostile names and errors are shown as text on every page", async () => {
  const [v] = await cluster.list("verdicts", "monday"), { batch, job, attempt } = v;
  const hostile = (value) => (typeof value === "string" ? markup : value);
  const edit = (field, value) => {
    if (/^(name|owner|worker|batch|job|text|headline|command|error|reason|stopped|address|why|words|summary|\d+)$/.test(field)) return hostile(value);
    return field === "inline" ? btoa(markup) : value;
  };
  const pages = {
    batches: {}, batch: { batch }, job: { batch, job }, dispute: { batch, job, attempt }, verdicts: {}, alarms: {},
    fleet: {}, owner: { owner: v.owner }, worker: { worker: await workerOf(v) }, coordinators: {},
  };
  await rewriting(edit, async () => {
    for (const [name, query] of Object.entries(pages)) {
      await visit(name, query);
      assert.ok((await page.locator("main").innerText()).includes(markup), name);
      assert.equal(await page.locator("main img, main script, [onerror]").count(), 0, name);
      await inspect(`hostile-${name}`);
    }
  });
  await visit("batch", { batch: markup });
  await titled("Not found");
  await see("<img src=x");
  await page.goto("about:blank"); // or it goes on asking for that batch, in the tests that follow
  forgiveFailedRequests();
});

async function workerOf(verdict) {
  await visit("owner", { owner: verdict.owner });
  return (await page.getByRole("link", { name: verdict.worker }).getAttribute("href")).split("=")[1];
}

test("without the key nothing is shown", async () => {
  const stranger = await newPage();
  for (const address of ["#/batch?batch=monday", "#key=guess"]) {
    await stranger.goto(`${origin}/${address}`);
    await stranger.reload();
    await see("This page needs its key", stranger);
    assert.doesNotMatch(await stranger.content(), /monday|audit| up</);
  }
  await stranger.close();
  forgiveFailedRequests();
});

test("the fleet's page says who is missing, and keeps its chart through a failover", async () => {
  await page.goto("about:blank");
  await cluster.hire("brief-1", "briefly");
  await cluster.hire("brief-2", "briefly");
  await cluster.hire("brief-3", "briefly");
  await cluster.kill("brief-1", "brief-2", "brief-3");
  const look = async () => {
    await visit("fleet");
    await see("Slots over time");
    await see(/briefly \(3 workers, since /);
    return page.locator(".axis span").first().innerText();
  };
  const began = await look();
  await inspect("slots");
  // Nepal is 5 h 45 min east of UTC, and Hawaii 10 h west.
  const minutes = [];
  for (const timezoneId of ["Asia/Kathmandu", "Pacific/Honolulu"]) {
    const abroad = await newPage({ timezoneId });
    await abroad.goto(link);
    await abroad.getByRole("link", { name: "Fleet" }).click();
    const [, hour, minute] = (await abroad.getByText(/briefly \(3 workers/).innerText()).match(/briefly \(3 workers, since \d+ \w+, (\d\d):(\d\d)\)/);
    minutes.push(60 * hour + Number(minute));
    await abroad.close();
  }
  assert.equal((minutes[0] - minutes[1] + 1440) % 1440, 15 * 60 + 45);
  assert.ok(await page.locator(".stacks .busy").count() > 0 && await page.locator(".stacks .plain").count() > 0);
  const { node } = (await cluster.list("cluster", "status")).find(({ state }) => state === "leader");
  await page.goto("about:blank");
  await cluster.kill(`node-${node}`);
  // The chart is in the nodes' memory, so this one must not come back in time to succeed itself.
  await until("another leader", async () => (await cluster.list("cluster", "status")).some(({ state }) => state === "leader"));
  await cluster.startNodes(node);
  assert.equal(await look(), began);
});

test("the pages outlive the leader, and say so when they are out of date", async () => {
  const nodes = await cluster.list("cluster", "status"), named = (state) => `node-${nodes.find((n) => n.state === state).node}`;
  await visit("coordinators");
  await see("The cluster can lose 1 node");
  await cluster.kill(named("leader"));
  await see("2 of 3 up.");
  await inspect("coordinators");
  await follow("Batches");
  await see("monday");
  await cluster.kill(named("follower"));
  await see("This page is out of date.");
  await see("No leader");
  await see("monday");
  await inspect("outage");
  await page.close();
  forgiveFailedRequests();
});
