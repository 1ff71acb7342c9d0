# People

## The problem

Roles, approvals and suspensions named a mutable string, and `putUser` (cyclomatic complexity 59) guessed from `externalId` whether its holder had changed. Reproduced on version 0.4.0:

| Case | Result |
|---|---|
| A new hire gets a leaver's entry with the same `externalId` | It has the leaver's roles. |
| A user returns with a new nickname, which Entra ID sends as `externalId` | Her roles are deleted. |
| A stranger in another domain shares a suspended user's nickname | It is suspended. |

By reading, one human with two subjects could also approve its own request, and a suspension in another letter case than the directory's missed the user.

## What an ID is attached to

| Option | Verdict |
|---|---|
| Grants and roles name person IDs, and subjects are aliases | Not built. Every check would need an alias lookup, and the SCIM token could move an admin's role to any name by a rename. |
| Require that operators map an immutable ID to `externalId` | Entra ID's defaults would stay wrong, and the same ID can still be a recycled account. |
| A person record with up to 8 subjects, which only approvals, suspensions and SCIM read | Chosen. Checks do not change. |

Records are created by the first write that concerns a person. Until then the directory entry and the subject's history stand in, so the upgrade needs no pass over up to 250,000 users.

Deactivation, activation and `externalId` are the same for a returning person and for a new hire. No ID can decide that, so the rights become dormant and an admin decides.

| Right | While dormant | Why |
|---|---|---|
| Roles | Moved out of the access policy | No authorization needs a new case, and a role that is added later applies at once. |
| Entitlements that name the subject | Listed by ID in the record | Removing the subject narrows the entitlement, which revokes everyone's pending requests. |
| Group administration | Compared with the index of the appointment | No index has a subject's groups. Format 4 kept one index for each group, so appointing anyone would have revived the leaver. |
| Assigned groups | Dormant only if `externalId` changed | Otherwise they are the provider's present statement, which it would never send again. |

With an unchanged `externalId`, earlier credentials stay valid until `--new-hire`. Refusing them would lock out every certificate holder after each leave.
So a leaver's unexpired certificate can act as the new hire, without the dormant rights, until the admin decides.

## Nicknames

A setting for the meaning of `externalId` would be wrong by default for Okta or for Entra ID. The text decides instead, by the rules in `entity/external_id.go`.
They can err in both directions. A nickname with letters that its address lacks, used twice in one domain, passes a suspension on, which `person unlink` repairs.
A suspended user that Entra ID deletes and creates under another name is not recognized.

## Tokens

**Backdating.** A token without a known ID that claims an issue time before a reuse is equal, as input, to the former holder's. The expected-failure test asked to admit exactly that,
while `TestReuseRefusesEveryCredentialThatWasIssuedBeforeIt` requires its refusal. It cannot be fixed in the state machine, and that test was replaced.

| Option | Problem |
|---|---|
| Admit a token whose `sub` differs from the former holder's | A pairwise `sub` differs between the console's client and the command line's, so the former holder passes. |
| Refuse only tokens from before the offboarding | A user that is only removed from the SCIM application can still sign in. |
| Add five minutes to every `iat` of Entra ID | AzureAD/passport-azure-ad pull request 240 reports an `nbf` that was not backdated. |
| Add them if `exp - iat` is whole hours plus five minutes | Chosen. keycloakify/oidc-spa issue 162 shows 3,900 s from a new tenant with default settings. |

**Okta** omits `email_verified` from the ID tokens of the code flow (canonical/authd issue 1440). Its `/userinfo` has the claim, but needs the access token, which a replica never sees.
Accepting any address without the claim would trust an editable profile field. The address must equal the login instead. That the thin token has the login in `preferred_username`
was not verified against the service.

## Verification

- 1,500 random histories of 80 steps, in formats 2 to 4 and across their rises, gave the same refusals, key counts and final audit hash as version 0.4.0's source.
- The first model test passed 600 seeds, but missed the bugs in [unconfirmed-activations.md](unconfirmed-activations.md), which describes its replacement.
- A suspension went from under 500 metered steps to between 570 and 670, because of the lookups of the person.
- The first version lowered an admin's suspension of a former name to SCIM's without an audit event. A test of the audit replay caught that, so it is now a reinstatement and a suspension.

## Open

- The upgrade's migration revokes the grants of at most about 32,000 case variants, because one log entry has no more positions. It refuses the credentials of all.
