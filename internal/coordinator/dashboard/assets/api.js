// Calls to the process that serves this page. See ../api.go.

// The link's key moves out of the address bar, so that an address is safe to share.
export function takeKey() {
  if (location.hash.startsWith("#key=")) {
    localStorage.setItem("key", location.hash.slice("#key=".length));
    history.replaceState(null, "", "#/batches");
  }
}

// Only a team's dashboard is served over TLS, and only it has a login.
export const forTeam = location.protocol === "https:";

export const hasKey = () => localStorage.getItem("key") !== null;

export class Refusal extends Error {
  constructor(status, text) {
    super(text);
    this.status = status;
  }
}

// search drops what is empty, so that one view has one address.
export const search = (query) => new URLSearchParams(Object.entries(query).filter(([, value]) => value));

function cutOff() {
  throw new Refusal(0, "the dashboard's process does not answer, or has lost the cluster");
}

async function request(path, options) {
  const response = await fetch(path, { headers: { Authorization: `Bearer ${localStorage.getItem("key")}` }, ...options }).catch(cutOff);
  if (!response.ok) throw new Refusal(response.status, (await response.text().catch(cutOff)).trim());
  return response;
}

async function call(name, query, signal) {
  if (!hasKey()) throw new Refusal(401, "no key");
  return request(`api/${name}?${search(query)}`, { signal });
}

// The process answers or refuses within twice its callTimeout.
const maxSilenceMs = 15_000;

// textOf gives up when no bytes come, and not on a link that is only slow.
async function textOf(name, query) {
  const patience = new AbortController(), giveUp = () => patience.abort();
  let timer = setTimeout(giveUp, maxSilenceMs);
  const transform = (bytes, out) => {
    clearTimeout(timer);
    timer = setTimeout(giveUp, maxSilenceMs);
    out.enqueue(bytes);
  };
  try {
    const { body } = await call(name, query, patience.signal);
    return await new Response(body.pipeThrough(new TransformStream({ transform }))).text().catch(cutOff);
  } finally {
    clearTimeout(timer);
  }
}

export async function logIn(token) {
  localStorage.setItem("key", await (await request("login", { method: "POST", body: token })).text());
}

export const logOut = () => request("logout", { method: "POST" }).finally(() => localStorage.removeItem("key"));

// Protobuf's JSON writes 64-bit numbers as strings.
const wide = /Ms$|^(steps|step|firstState|lastState|size|stateBytes|vouched|term|applied)$/;

export async function get(name, query = {}) {
  const text = await textOf(name, query);
  return JSON.parse(text, (field, value) => (wide.test(field) && /^\d+$/.test(value) ? Number(value) : value));
}

const programNames = new Map();

export async function programName(digest) {
  if (!programNames.has(digest)) programNames.set(digest, await get("program", { digest }));
  return programNames.get(digest);
}

// save downloads what a call returns, as a file with the given name.
export async function save(name, query, fileName) {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(await (await call(name, query)).blob());
  link.download = fileName;
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
}
