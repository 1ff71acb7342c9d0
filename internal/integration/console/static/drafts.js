// Keeps the comments and the scroll position of the approvals page across the page load that a decision causes.

/** @typedef {{comments: Record<string, string>, scrollTop: number | null}} Drafts */

/**
 * Restores the drafts that the signed-in subject left in this tab, and saves each change.
 * @param {HTMLElement} list Has one form with an id for each request.
 * @returns {void}
 */
export function keepDrafts(list) {
  const storageKey = `drafts:${document.getElementById("subject")?.textContent}`;
  /** @type {Drafts} */
  const drafts = JSON.parse(sessionStorage.getItem(storageKey) ?? "null") ?? { comments: {}, scrollTop: null };
  const saveDrafts = () => sessionStorage.setItem(storageKey, JSON.stringify(drafts));

  for (const form of list.querySelectorAll("form")) {
    const input = form.elements.namedItem("reason");
    if (input instanceof HTMLInputElement) {
      input.value ||= drafts.comments[form.id] ?? "";
    }
  }
  if (drafts.scrollTop !== null) {
    scrollTo(0, drafts.scrollTop);
    drafts.scrollTop = null;
    saveDrafts();
  }

  list.addEventListener("input", ({ target }) => {
    if (target instanceof HTMLInputElement && target.form) {
      drafts.comments[target.form.id] = target.value;
      saveDrafts();
    }
  });
  list.addEventListener("submit", () => {
    drafts.scrollTop = scrollY;
    saveDrafts();
  });
}
