# Open: under Granian, a download outlives the revoke

Found by a model that tested the clients of version 0.6.0.

- **Symptom.** A `FileResponse` of 100 MiB delivers 77 MB later than 2 s after a revoke, and completes. So does a large body.
- **Cause.** With the extension `http.response.pathsend`, one message hands the whole file to the server. Granian's `send` also accepts each part of a body at once, whatever the client has read. ASGI has no message that recalls them.
- **Failed attempt.** The middleware removed that extension from the scope. The download still completed 10 s after the revoke, because the server then took all parts of the file at once. The change was undone, because it only moved the file into memory.
- **Test.** `test_known_issue_revoke_does_not_end_a_file_that_the_server_sends` is expected to fail.
