# `public_paths` of the ASGI middleware did not match under a root path

Found by a model that tested version 0.5.0.

- **Symptom.** `GET /healthz` got 401 under `uvicorn --root-path /api`.
- **Cause.** The scope's path includes the root path.
- **Fix.** The path also matches without the root path, if that ends at a segment.
- **Test.** `test_public_path_follows_the_root_path`.
