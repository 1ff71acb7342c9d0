# Partly open: under Granian, a download outlived the revoke

Found by a model that tested the clients of version 0.6.0.

- **Symptom.** A `FileResponse` of 100 MiB delivers 77 MB later than 2 s after a revoke, and completes. So does a large body.
- **Cause.** With the extension `http.response.pathsend`, one message hands the whole file to the server. Granian's `send` also accepts each part of a body at once, whatever the client has read. ASGI has no message that recalls them.
- **Failed attempt.** The middleware removed that extension from the scope. The download still completed 10 s after the revoke, because the server then took all parts of the file at once. The change was undone, because it only moved the file into memory.
- **Fix.** Granian's `send` waits for the client from version 2.8, whose `src/asgi/io.rs` has a bounded channel. The middleware therefore removes the extension, and `http.response.zerocopysend`, except under an earlier Granian.
  Only version 2.6.1 could be installed, so no download from version 2.8 was run.
- **Cost.** The application reads a file and sends it in parts, which takes more processor time.
- **Test.** `test_app_cannot_hand_a_whole_file_to_a_server_that_waits_for_its_client`. `test_known_issue_revoke_does_not_end_a_file_that_the_server_sends` is expected to fail, and stands for the earlier versions.
