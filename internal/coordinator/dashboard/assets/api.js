// Calls to the process that serves this page. See ../api.go.

// The link's key moves out of the address bar, so that an address is safe to share.
export function takeKey() {
  if (location.hash.startsWith("#key=")) {
    localStorage.setItem("key", location.hash.slice("#key=".length));
    history.replaceState(null, "", "#/batches");
  }
}

export class Refusal extends Error {
  constructor(status, text) {
    super(text);
    this.status = status;
  }
}

// search drops what is empty, so that one view has one address.
export const search = (query) => new URLSearchParams(Object.entries(query).filter(([, value]) => value));

async function call(name, query) {
  const key = localStorage.getItem("key");
  if (!key) throw new Refusal(401, "no key");
  const response = await fetch(`api/${name}?${search(query)}`, { headers: { Authorization: `Bearer ${key}` } }).catch(() => {
    throw new Refusal(0, "the dashboard's process has stopped, or lost the cluster");
  });
  if (!response.ok) throw new Refusal(response.status, (await response.text()).trim());
  return response;
}

// Protobuf's JSON writes 64-bit numbers as strings.
const wide = /Ms$|^(steps|step|firstState|lastState|size|stateBytes|vouched|term|applied)$/;

export async function get(name, query = {}) {
  const text = await (await call(name, query)).text();
  return JSON.parse(text, (field, value) => (wide.test(field) && /^\d+$/.test(value) ? Number(value) : value));
}

const programNames = new Map();

export async function programName(digest) {
  if (!programNames.has(digest)) programNames.set(digest, await get("program", { digest }));
  return programNames.get(digest);
}

export async function saveEvidence(verdict) {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(await (await call("evidence", { verdict })).blob());
  link.download = `${verdict}.evidence`;
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
}
