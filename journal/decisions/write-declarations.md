# One declaration for each kind of write

## Problem

`SuspendSubject` took 14 source files. Its class was in a switch of the state, its audit window in another, its hedging policy and the
location of its operation ID in two lists of the SDK, and its format gate, had it needed one, in an `if` of `applyWrite`. The compiler
caught no omission in any of them. Groups were about to add ten kinds to the 21.

## Options

| Option | Files for a new kind | Why not |
|---|---|---|
| Methods on the state's operation types | | The SDK would import the state machine. |
| A Go table in a shared package | 7 | It repeats the list in `write.proto`, and needs a test to keep the two equal. |
| A generator | 5 | One more program to maintain, to save a three-line SDK method that also carries the documentation. |
| An option on each field of `Write` | 6 | Chosen. The field cannot be added without it, and clients in other languages can read it. |

`writekind` reads the options at start, and panics if one is incomplete or has no method. It finds a write's kind by the Go type of the
oneof's wrapper: one map lookup without allocation. The server's 21 wrappers became one handler. Two tests require an operation in the
state and a method in the SDK for each kind. The ten new kinds needed no handler in the server.

The filter of recent operation IDs was deleted in the same change. It saved about 2 µs of a write ([operation-ids](operation-ids.md)), and a
new write now reads its absent outcome from the store. Together these removed 97 lines.

## The state's types

`execution` had 104 methods with its embedded types. Only the access policy became a package, because it alone needs neither the store nor
another feature. Grants, requests, groups and quotas change each other within one write: a suspension ends all of the first three. As
packages they would have had to export the transaction and most of their utility functions. They are types around one reader and one transaction
instead, which leaves `execution` 34 methods.

We expected the split to shorten the code. It added 133 lines, mostly type declarations, imports and the policy's exported setters. The
simulator's traces for eight seeds were identical before and after the first step, which was the large one.
