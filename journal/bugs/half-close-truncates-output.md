# A client that closed its sending side lost its last responses

An independent model tester of the check path found it.

- **Symptom.** 9 of 140 connections with pipelined checks lacked their last responses.
- **Cause.** The turn that read the end of the input closed the connection, and dropped what the socket had not taken.
- **Fix.** The close waits for a turn without unsent output.
- **Test.** `TestUnsentOutputSurvivesTheEndOfTheInput`.

On saturated cores, the tester's script took responses with status 503 for missing ones. A copy that counts every complete response passes.
