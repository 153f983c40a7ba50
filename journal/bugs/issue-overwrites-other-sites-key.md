# Issuing a key overwrote another site's key of the same name

Area: keys. Status: fixed.

**Found by** a model testing keys and regions, on real processes. Leeds and York each got a `picker-1`, and the first file was gone.

**Cause.** Only the name was compared.

**Fix.** `issue` replaces a file only if the old key comes from one of that keyring's secrets, present or retired.

**Test.** `test_a_key_does_not_overwrite_that_of_another_sites_namesake`.
