# Open: a response that the Python or Java middleware ends can look complete

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** After a revoke, the client reads 5 of 50 rows with status 200 and no error. That happens over HTTP/1.0, and with an asynchronous servlet that calls `complete` after the exception.
- **Cause.** Neither ASGI nor the Servlet API can reset a connection, and a filter's exception breaks off only a synchronous response.
- **Failed attempt.** A wrapper of `complete` threw the refusal in a thread of the container. Tomcat still completed the response, and gave the error to the next request that reused its objects.
- **Test.** `TestPackages` ("a response ends with its access") has the asynchronous case as an expected failure.
