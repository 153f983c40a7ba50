# A zero-padded IPv4 address was read as octal

Area: networks. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** A relay told to listen on 127.000.000.010 bound 127.0.0.8. `10.0.7` and `[::0]` passed `--check`
too.

**Cause.** `getaddrinfo` takes the old forms of `inet_aton`.

**Fix.** A host that looks numeric must pass `inet_pton`, wherever an address is read. A relay's `address` is tested
for being unspecified after parsing.

**Test.** `ConfigTest.ARelayRefusesAnAddressThatNobodyCouldReach`.

**Cost.** A config with such a form is now refused.
