# Partly open: a response that the Python or Java middleware ends can look complete

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** After a revoke, the client reads 5 of 50 rows with status 200 and no error. That happens over HTTP/1.0, and with an asynchronous servlet that calls `complete` after the exception.
- **Cause.** Neither ASGI nor the Servlet API can reset a connection, and a filter's exception breaks off only a synchronous response.
- **Failed attempt.** A wrapper of `complete` threw the refusal in a thread of the container. Tomcat still completed the response, and gave the error to the next request that reused its objects.
- **Fix.** Before a read or write of an asynchronous servlet throws the refusal, the filter replaces a response that has not been sent by the status of that refusal. It aborts a committed one with Tomcat's action `CLOSE_NOW`, as Tomcat does after a failed write.
  Of about 2,900 aborts under load, none looked complete, and none affected one of 2,500 other requests. That test also showed that a request hung until its timeout if the refusal was thrown in the container's thread after `startAsync`. The filter now completes it.
- **Cost.** Tomcat logged an `IllegalStateException` for 10 of those aborts, in which the servlet's `complete` raced with its own.
- **Limit.** HTTP/1.0 remains, and so does a committed asynchronous response in another container.
- **Test.** `TestPackages` ("a response ends with its access", "a buffered asynchronous response ends with its access"). Its case of HTTP/1.0 is expected to fail.
