# Under Express 4, a late refusal ended the application's process

Found by a model that tested version 0.5.0.

- **Symptom.** If the application's timeout had answered before the check failed, the process exited with `ERR_HTTP_HEADERS_SENT`.
- **Cause.** The second response threw in an `async` function, whose promise Express 4 ignores.
- **Fix.** A refusal is not sent after another response.
- **Test.** "a refusal after another middleware's response does not reject" in `client.test.ts`.
