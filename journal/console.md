# The console

## Problem

A web console is a second way into a permission system. It must not be able to do more than the API, must work on any replica, and must build with `go build` alone. These options were compared by design, not by measurement.

## Calling the API

| Option | Verdict |
|---|---|
| A single-page application on the JSON API | Needs a build step or much untyped code, and puts the token within reach of scripts. |
| Handlers that read the state machine | A second place for authorization. |
| Templates, with generated gRPC clients over an in-process connection to the method table | Chosen. It costs an encoding per call, and the console cannot skip a check. |

## Sessions

A session table would have to be replicated, and a signed session needs a key that all replicas share. The ID token is already a signed statement that every replica can verify, so it is the cookie. The costs: a token with many groups needs several cookies, and a session cannot outlast its token.

## The dev sign-in

A self-signed certificate means a browser warning, so the dev console is plain HTTP on loopback. Loopback alone is no authentication: other users of the machine can connect, and so can a web page through DNS rebinding. The printed URL therefore carries a key. The sign-in has a listener of its own, and is enabled by flags and not by configuration, so that a copied `config.json` cannot carry it into production.

## Acting on the wrong item

Every form named its target, so the server was right each time, and yet a request could be approved unread. A double click's second half reached the next page, where the next request had moved up. On a phone a live update did the same, because it paused only for `:hover`. Tests in Chromium reproduced both, by mouse and by touch.

| Option | Verdict |
|---|---|
| Disable a button once it is pressed | The second click is on another document. Kept only for a double click that is faster than the page load. |
| Confirm every action | A double click can hit the confirmation too, and approving is frequent. Chosen for Revoke and Cancel, whose rows must move, and where a cascade needs showing. |
| Ignore input for 700 ms after a button appears | Chosen. A CSS animation of `pointer-events` needs no script. |
| Rely on that delay after a live update | Whoever has read a request and looks at the button notices no swap, however long the delay. Instead an ended request stays in the list, disabled. |
| Pause updates while the page is in use | The first design. Selected text froze the cluster page at "Ready" without a quorum. Updating nodes in place removed the reason to pause. |

## One request for each form

The first form got its operation ID when it was rendered, and the server replaced an ID that the cluster refused for its age with a random one. Six submissions of a six-minute-old form made six break-glass grants. Back fetched the form again, with a new ID.

| Option | Verdict |
|---|---|
| Mint the ID in the script at submission | Needs JavaScript, and storage to survive Back. |
| Refuse a form after five minutes | Safe, but an interruption of five minutes is ordinary in an incident. |
| Derive the replacement from the form's ID and the present five-minute period | Two submissions on either side of a boundary get two IDs. |
| Derive a chain of IDs, five minutes apart, and always walk it from the start | Chosen. `OPERATION_ID_SKEWED` for an old ID proves that it never ran and never will, so each submission reaches the same outcome. It costs at most 12 refused proposals. |

`RETRY_WINDOW_CLOSED` proves nothing, so the person decides. The ID is in the form's URL, which Back restores. That makes late retries ordinary, and a retry returns the original result, so the console reads the request's present state before it says "Access granted".

The test of Back first hung: Chromium restored the page from its back-forward cache, which the driver does not follow. A cached page keeps its ID anyway, so the tests turn the cache off.

## Found in the browser

- The cluster test waited for a red interval after it shifted a witness by 150 ms, and none came. A node rejects a witness whose time jumps, so the others see no evidence from it at all. The wrong interval is published only after a reboot.
- The first cluster page showed the status's grant count, which was 9 with 6 grants and 3 entitlements. It shows check counts instead.

## Running an incident from the console

Used as an engineer, an approver, an auditor and an operator would, the console omitted most subjects with access to a path, stayed green with a witness 2 hours off, and lost typed requests.

| Problem | Options | Choice |
|---|---|---|
| A search for a path omitted `db/**` and `**` | One `ListGrants` per covering pattern misses wildcard patterns, whose shapes only the index knows, and has no single page token. `ListSubjects` needs an action, and lists one grant per subject, so revoking its rows may not end the access. | `ListGrants` got `covered_path` and `action`, over the merged listings of `ListSubjects`. That method is a second tab. |
| The cluster page named no cause | `doctor` asks every node with the operator's credential. The console could forward the ID token, but a dev session has none, and each refresh would wait for the dead nodes. | `doctor` moved below the console and got `DiagnoseLocally`. It shares the rules that need one status, and derives the rest from reachability and clock evidence. It cannot tell a minority from three dead nodes, and says so. |
| A reload repeated "Access granted" | Removing the query parameter needs JavaScript, and a link could still show the banner. | A cookie that one page consumes. Live updates send a header, so that another tab does not consume it. |
| An expired session lost the form | `sessionStorage` needs JavaScript. Replaying the POST after the sign-in would send a write that the new session never confirmed. | Each form is a GET and a POST on one path, and the sign-in returns to the GET with the values. |
| 20 forms | A template and two handlers for each | One `formHandler` and one template. The write runs before any read, so that a revocation does not depend on reads. |
| Counts | An exact count would scan up to 3 million grants. | One further call of 1,000 rows, then "at least". |
| Tables on a phone | Restoring the scroll position after each update leaves the buttons off screen. | Rows become blocks, and the tests require that nothing scrolls sideways. |

Dex was the first choice for a second provider, but the version available needs Go 1.27. Debian's Glewlwyd worked without a change to grantd.

The test of an expiring session found that the console let an expired token through to its CSRF check. It authenticated with `GetStatus`, which compares the expiry with the time floor, and the floor trails in an idle cluster. Moving that call before the check changed nothing. The console now also compares the expiry with the decision interval.

## Forms that did something other than they said

Each of these forms was right when it was used once, by one person, with clean input. They failed with Back, with a second admin, or where two features met. The options were compared by design. The tests are in `test/signin/console_outcome_test.go` and `console_history_test.go`.

### The ID after a refusal

After any refusal the form got the next ID of its chain, on the assumption that the refusal was recorded under the old one. That holds only for refusals by apply. The console refuses the duration `15` itself, and the validation of a proposal refuses `db//orders`. The old ID stayed usable in the browser's history, and made a second break-glass grant. The earlier test had only tried `2h`, which apply refuses.

| Option | Verdict |
|---|---|
| Keep the ID after the console's own refusals | Misses those of the proposal. |
| Decide by the reason | `INVALID_ARGUMENT` and `FAILED_PRECONDITION` come both from before and from within apply. |
| Always keep the ID | A correction after a recorded refusal gets `OPERATION_ID_REUSED`, and unchanged values replay the refusal after its cause is gone. |
| A key `recorded` in the error's metadata | Built first. `TestRetryReturnsTheOriginalBytes` failed: a map with two keys has no fixed encoding. |
| A field `Error.recorded` | Chosen. The ID advances only once it is used up, so at most one ID of a form can run. The field is derived when the result is built, so it needs no cluster format. |

### Other decisions

| Problem | Options | Choice |
|---|---|---|
| A resent form reported the original success after it was undone | Running it anew, as a removal does, would let Back reinstate a subject that was suspended again. | Every such form reads the present state, and says that nothing changed. The next submission is a new write. |
| "New" replaced an action set, and Edit undid a removal | A read before the write leaves a race, and protects no script. Merging two edits guesses at intent. | Preconditions in `PutActionSet`. After a conflict the form has the present actions, so that a second click restores nothing. |
| Back restores typed text into a form that was fetched with a newer version | The version in the URL needs a second redirect. | `autocomplete="off"` on the two Edit forms. Without it, Chromium put the removed action back. |
| What a set affects | A listing by set would cost a key for each grant and a migration, for a rare form. | Unindexed filters in `ListGrants`. The page stops after 100,000 grants and says so; the CLI does not stop. |
| Repeat on a denied extension made a second grant | Changing only the link leaves the fault in the CLI and the API. | An apply rule. The form also sends the extension explicitly, so it is right before format 3. |
| A member with 20 days is added for 10 minutes | Replacing the membership would end its delegations. A refusal in the API would break imports and providers, which add overlapping memberships. | The console refuses, and the CLI warns. |
| A deleted group is named by entitlements | Refusing the deletion would let a detail block a revocation. Editing the entitlements in that write could leave one with no approver, which is invalid. | The confirmation names them. An update may keep the name, and a request that could only time out is refused. |
| A name with a trailing space | Trimming guesses, and would hide the stored names that have one. | The proposal refuses it in new authority, as it does a stray `*`. Apply is unchanged. |
| A one-way partition showed as three silent witnesses | Clock evidence travels in lease replies, while reachability counted any message. Guessing from the number of silent witnesses would hide three that are really dead. | The status has `replies_missing`, from the round trip that each node already measures. |
