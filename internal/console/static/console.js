// Adds countdowns and live updates to pages that also work without it.
// It never reads the wall clock: time is the cluster's, advanced by the monotonic clock.

const TICK_MILLISECONDS = 250;
const FETCH_TIMEOUT_MILLISECONDS = 20_000;

/**
 * Returns the cluster's Unix time in milliseconds at performance.now() === 0.
 * @param {Document} page A page that has just arrived.
 * @returns {number}
 */
function readClusterEpoch(page) {
  return Number(page.body.dataset["clusterTime"]) - performance.now();
}

let clusterEpoch = readClusterEpoch(document);

/**
 * @param {number} milliseconds
 * @returns {string} Such as "14:59", "3:00:00" or "2d 5h".
 */
function formatRemaining(milliseconds) {
  const seconds = Math.max(0, Math.floor(milliseconds / 1000));
  const minutes = Math.floor(seconds / 60);
  const hours = Math.floor(minutes / 60);
  if (hours >= 24) {
    return `${Math.floor(hours / 24)}d ${hours % 24}h`;
  }
  const fields = hours > 0 ? [hours, minutes % 60, seconds % 60] : [minutes, seconds % 60];
  return fields.map((field, index) => String(field).padStart(index > 0 ? 2 : 1, "0")).join(":");
}

/** @returns {void} */
function updateCountdowns() {
  const now = clusterEpoch + performance.now();
  for (const element of document.querySelectorAll("time")) {
    element.textContent = formatRemaining(Number(element.dataset["until"]) - now);
  }
  for (const element of document.querySelectorAll("progress")) {
    const until = Number(element.dataset["until"]);
    element.value = (until - now) / Math.max(1, until - Number(element.dataset["from"]));
  }
}

/**
 * Reports whether replacing region would discard the user's input, or move a button that they are about to press.
 * @param {HTMLElement} region
 * @returns {boolean}
 */
function isInUse(region) {
  const hasInput = [...region.querySelectorAll("input")].some((input) => input.value !== input.defaultValue);
  return hasInput || region.querySelector("form:hover, :focus-visible") !== null || document.getSelection()?.type === "Range";
}

/**
 * Fetches the present page again.
 * @returns {Promise<HTMLElement | null>} Its live region, or null after any failure.
 */
async function fetchRegion() {
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MILLISECONDS) });
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    const region = page.getElementById("live");
    if (region) {
      clusterEpoch = readClusterEpoch(page);
    }
    return region;
  } catch {
    return null;
  }
}

/**
 * Replaces the content of region whenever the server renders it differently.
 * @param {HTMLElement} region
 * @returns {Promise<void>}
 */
async function keepRegionCurrent(region) {
  let renderedMarkup = region.innerHTML;
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, Number(region.dataset["interval"])));
    if (document.hidden) {
      continue;
    }
    const latest = await fetchRegion();
    document.getElementById("stale")?.toggleAttribute("hidden", latest !== null);
    if (latest && latest.innerHTML !== renderedMarkup && !isInUse(region)) {
      renderedMarkup = latest.innerHTML;
      region.replaceChildren(...latest.childNodes);
      document.querySelector(".notice")?.remove();
      updateCountdowns();
    }
  }
}

const liveRegion = document.getElementById("live");
if (liveRegion) {
  void keepRegionCurrent(liveRegion);
}
updateCountdowns();
setInterval(updateCountdowns, TICK_MILLISECONDS);
