# `dev up` could give a saved port to another endpoint

- **Found by:** CI, in one run of `TestDevDownAndUpKeepTheData`: a console's address changed although the test had not taken its port.
- **Cause:** from reading, since the log does not name the port's new owner. Ports were reserved one name at a time, so a random port for a new endpoint could be one that a later name had saved.
  A cluster of a concurrent test could also draw it while this one was stopped.
- **Fix:** all saved ports are reserved before any is drawn. The process test moves its ports below the range from which others draw, and keeps its assertions.
- **Test:** `TestSavedPortIsReservedBeforeANewOneIsDrawn`.
