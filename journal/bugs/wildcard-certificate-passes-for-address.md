# A wildcard or a common name passed for the broker's address

Area: keys. Status: fixed.

**Found by** a model checking Leash against the standards.

**How it showed.** A robot that dialled `mqtts://127.0.0.1` took orders from a broker whose certificate named only `*.0.0.1`.

**Cause.** libmosquitto has a comparison of its own, which treats an address as a name.

**Fix.** The library is given an OpenSSL context that has the host or address set. One context serves every dial and is loaded
anew for each, since libmosquitto 2.0.11 keeps its reference when a dial fails.

**Test.** `test_only_an_address_in_a_certificate_passes_for_an_address`, in `tests/real/vda5050`.
