# A model that wants a bearer token could not be reached over openpi's protocol

Area: models. Status: fixed.

**Found by** a stand-in for vLLM's robot endpoint, started with a key. The real server was not run.

**How it showed.** `--check` said to check the URL and the key's file, which were right. A file that held `Bearer KEY` was refused.

**Cause.** The websocket always sent `Authorization: Api-Key KEY`.

**Fix.** The key's file may name the scheme, and the refusal says so. Trying `Bearer` after a 401 would have doubled each handshake.

**Test.** `SecureModel.GetsABearerTokenIfTheKeysFileSaysSo`.
