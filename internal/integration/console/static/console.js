// Adds countdowns and live updates to pages that also work without it.
// It never reads the wall clock: time is the cluster's, advanced by the monotonic clock.

import { appendNewItems, updateChildren } from "./dom.js";
import { keepDrafts } from "./drafts.js";

const HTTP_UNAUTHORIZED = 401;
const TICK_MILLISECONDS = 250;
const FETCH_TIMEOUT_MILLISECONDS = 20_000;
/** How long an update may be overdue before the page says so. */
const STALE_MILLISECONDS = 3000;
/** A form that is submitted again within this time has been double-clicked. */
const DOUBLE_CLICK_MILLISECONDS = 700;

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
 * Fetches the present page again.
 * @returns {Promise<Document | null>} Null after any failure, and if another tab has signed in as someone else.
 */
async function fetchPage() {
  try {
    const response = await fetch(location.href, {
      headers: { "Grantd-Live-Update": "true" },
      signal: AbortSignal.timeout(FETCH_TIMEOUT_MILLISECONDS),
    });
    const cause = response.status === HTTP_UNAUTHORIZED ? "Your session has ended, so this page" : "This page";
    document.getElementById("stale-cause")?.replaceChildren(`${cause} has stopped updating, and may be wrong.`);
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    return page.getElementById("subject")?.textContent === document.getElementById("subject")?.textContent ? page : null;
  } catch {
    return null;
  }
}

/**
 * Updates region until the page is closed, and shows a warning whenever it is not current.
 * @param {HTMLElement} region
 * @returns {Promise<void>}
 */
async function keepRegionCurrent(region) {
  const interval = Number(region.dataset["interval"]);
  let renderedMarkup = region.innerHTML;
  let currentUntil = performance.now() + interval + STALE_MILLISECONDS;
  setInterval(() => document.getElementById("stale")?.toggleAttribute("hidden", performance.now() < currentUntil), TICK_MILLISECONDS);
  for (;;) {
    await new Promise((resolve) => {
      setTimeout(resolve, interval);
      document.onvisibilitychange = resolve;
    });
    if (document.hidden) {
      continue;
    }
    const page = await fetchPage();
    const latest = page?.getElementById("live");
    currentUntil = latest ? performance.now() + interval + STALE_MILLISECONDS : 0;
    if (!page || !latest) {
      continue;
    }
    clusterEpoch = readClusterEpoch(page);
    for (const id of ["suspension", "pending-count"]) {
      const [element, latestElement] = [document, page].map((source) => source.getElementById(id));
      if (element && latestElement) {
        updateChildren(element, latestElement);
      }
    }
    if (latest.innerHTML === renderedMarkup) {
      continue;
    }
    renderedMarkup = latest.innerHTML;
    if ("appendOnly" in region.dataset) {
      appendNewItems(region, latest);
    } else {
      updateChildren(region, latest);
      removeNotice();
    }
    updateCountdowns();
  }
}

let lastSubmitTime = -Infinity;

/**
 * Drops the second submission of a fast double click, and a repeated Enter during a button's activation delay.
 * @param {SubmitEvent} event
 * @returns {void}
 */
function dropRepeatedSubmission(event) {
  if (event.timeStamp - lastSubmitTime < DOUBLE_CLICK_MILLISECONDS || event.submitter?.getAnimations().length) {
    event.preventDefault();
  } else {
    lastSubmitTime = event.timeStamp;
  }
}

/**
 * Removes the outcome of the last form, such as "Access granted", which may become false.
 * @returns {void}
 */
function removeNotice() {
  document.querySelector(".notice")?.remove();
}

document.addEventListener("submit", dropRepeatedSubmission);
window.addEventListener("pagehide", removeNotice);
document.getElementById("failure")?.scrollIntoView({ block: "nearest" });
const liveRegion = document.getElementById("live");
if (liveRegion) {
  void keepRegionCurrent(liveRegion);
}
updateCountdowns();
setInterval(updateCountdowns, TICK_MILLISECONDS);
if (liveRegion && "appendOnly" in liveRegion.dataset) {
  keepDrafts(liveRegion);
}
