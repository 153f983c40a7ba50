# No node learnt a relay's long address

Area: networks. Status: fixed.

**Found by** a model stressing the network.

**How it showed.** A standby with an address of 137 bytes started, and never took over.

**Cause.** Nodes drop addresses of over 128 bytes, but the config took them.

**Fix.** The config refuses them.

**Test.** `test_an_address_that_no_node_could_learn_is_refused`.
