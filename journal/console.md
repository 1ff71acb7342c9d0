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

## Found in the browser

- The cluster test waited for a red interval after it shifted a witness by 150 ms, and none came. A node rejects a witness whose time jumps, so the others see no evidence from it at all. The wrong interval is published only after a reboot.
- The first cluster page showed the status's grant count, which was 9 with 6 grants and 3 entitlements. It shows check counts instead.
