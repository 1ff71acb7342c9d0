# A handler that blocked the event loop sent its response long after the revoke

Found by a model that tested the clients of version 0.6.0.

- **Symptom.** Under uvicorn, a stream whose generator used a synchronous database cursor sent rows for 7 s after a revoke, and completed. In FastAPI and Express, a handler that blocked for 8 s got its response out.
- **Cause.** Only a timer repeated the check, and a timer needs the event loop. A send did not look at the age of the last allow.
- **Fix.** A message of the ASGI application, and a write to the socket in Node.js, waits for the next check if the last allow is over 900 ms old.
- **Second fix.** A model that tested the first found that a saturated event loop lost a quarter of its valid responses: each iteration was a tick, and four ticks passed before the awaited check returned. A late tick now counts a tenth.
- **Cost.** During an outage, output pauses after 900 ms instead of continuing for 5 s. The request still ends only after those 5 s.
- **Test.** `test_output_after_a_blocked_event_loop_waits_for_a_check`, `test_saturated_event_loop_loses_no_response`, `test_canceled_receive_loses_no_message_while_it_waits_for_a_check`, and in TypeScript "output after a blocked event loop waits for a check" and "late ticks do not end a request whose check is in progress".
