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

## Access that comes through groups

The pages showed direct records only. An admin who offboarded someone saw no inherited access, approver rights or issued grants, and a team lead could not find its own group. The options were compared by design. Nothing new is stored, so the pages work on the data of both releases.

| Problem | Options | Choice |
|---|---|---|
| A lookup needs an action, and names one grant | A lookup for each action cannot know the actions. Listing every path is exponential in the depth of nesting. | `all_grants` judges each grant alone, and names the subject's other direct groups that lead to it. Those are the memberships to remove. A seeded test compares it with `Explain`. |
| Parents and inherited grants | The console could walk upward with one call for each group, but a lead may not read its parent's memberships. | `include_inherited` merges the listings of the ancestors, which the check index knows. A lead learns nothing new, because it could add itself as a member. |
| The groups that a subject administers | A listing needs a migration. An ordinary page token is the name of the last group examined, which would disclose it. | A scan in which only matches become tokens, and which is refused after 250,000 other groups. |
| What a subject issued | A listing by issuer adds a random insert to every grant, for a rare page. A scan reaches only the oldest 100,000 grants within a page load. | The subject's audit trail, which segment filters make cheap, and then the present state of each result. The page links to the complete scan. |
| The audit trail through groups | Past memberships would have to be replayed from the oldest record, but a search runs from the newest, and an expiry has no event. | The present groups, and a note that names what is omitted. The subject itself sees nothing from before it joined. |
| A member got 403 on its group's grant | The page failed on listing the children. Ignoring that refusal would hide the member's own delegations. | The list is filtered, and its token holds a log position in place of another member's grant ID. |
| A delegate saw "revoked at index 380" | The revoker, the reason and the cause would disclose a colleague's suspension. | Only the time. |
| A decision lost the other comments | Submitting with `fetch` needs a second path for failures and sign-in. | `sessionStorage` carries the comments and the scroll position across the page load. |
| A conflicting edit kept its old revision, so it could never be saved | Taking the new revision would let a second click undo the other change. | The form has a hash of each original value. A field that the other admin changed gets its present value, and the person saves again. |

The documented nginx configuration passed a cut-off node's 503 to the browser. `proxy_next_upstream` may repeat a POST, because every form is a retry. `max_fails=0` keeps nginx from marking every node as down when none has a quorum, which is when the cluster page is needed.

The test of a narrowed Repeat found that a GET parsed its query only at the first read of a field, so `Form.Has` was false before that. Every request now parses it at the start.
