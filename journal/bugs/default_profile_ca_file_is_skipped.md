# The default profile's CA file was skipped

**Found by** an independent tester of access and clients, a model.

**Symptom.** With the endpoint and the token in the environment, the client ignored the `ca_file` that the default
profile has for that endpoint.

**Cause.** It read the profile only if the endpoint or the token was missing.

**Fix.** It also reads it if the CA file is missing. A damaged profile is ignored in that case, so that `profile save`
can replace it.

**Cost.** None.

**Tests.** `tests/client/test_default_profile_ca_file_is_used.py`.
