// Numbers, times and names, as people say them.

export const number = (n) => n.toLocaleString("en", { maximumFractionDigits: n < 100 ? 1 : 0 });

export const count = (n, one, many = `${one}s`) => `${number(n)} ${n === 1 ? one : many}`;

export const percent = (share) => `${100 * share}%`;

export const sentence = (phrase) => `${phrase.charAt(0).toUpperCase()}${phrase.slice(1)}.`;

export function duration(ms) {
  const seconds = Math.round(ms / 1000), minutes = Math.round(ms / 60_000), hours = Math.round(ms / 3_600_000);
  if (ms < 1000) return `${Math.max(0, Math.round(ms))} ms`;
  if (ms < 10_000) return `${number(ms / 1000)} s`;
  if (seconds < 60) return `${seconds} s`;
  if (seconds < 600) return `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
  if (minutes < 60) return `${minutes} min`;
  if (hours < 48) return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
  return `${Math.floor(hours / 24)} d ${hours % 24} h`;
}

// unitOf returns the seconds in which such a rate comes to a job or more.
export const unitOf = (perSecond) => (perSecond >= 1 || perSecond === 0 ? 1 : perSecond >= 1 / 60 ? 60 : 3600);

export const rate = (perSecond, unit = unitOf(perSecond)) => `${number(perSecond * unit)} jobs/${{ 1: "s", 60: "min", 3600: "h" }[unit]}`;

// zone is in minutes east of UTC, for the sentences that the dashboard's process words.
export const zone = () => -new Date().getTimezoneOffset();

// clock leaves out the date if it is today's.
export function clock(ms) {
  const at = new Date(ms), time = at.toLocaleTimeString("en-GB");
  if (at.toDateString() === new Date().toDateString()) return time;
  return `${at.toLocaleDateString("en-GB", { day: "numeric", month: "short" })}, ${time}`;
}

const bytes = (base64) => Uint8Array.from(atob(base64), (c) => c.charCodeAt(0));

export const hex = (base64) => Array.from(bytes(base64), (b) => b.toString(16).padStart(2, "0")).join("");

export const text = (base64) => new TextDecoder().decode(bytes(base64));

// word turns ATTEMPT_STATE_TIMED_OUT into timed-out, as the command line does.
export const word = (name) => name.replace(/^(OUTCOME|RECALL|\w+?_(STATE|KIND))_/, "").toLowerCase().replaceAll("_", "-");
