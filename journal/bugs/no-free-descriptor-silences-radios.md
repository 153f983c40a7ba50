# With no descriptor free, a robot with `interfaces` sent nothing

Area: networks. Status: fixed.

**Found by** a model testing under stress.

**How it showed.** Both radios fell silent within a second.

**Cause.** `if_nametoindex` opens a socket, and its failure passed for a lost interface.

**Fix.** The socket that is open already is asked for the index.

**Test.** `tests/real/programs/test_inheritance.py`, `test_a_robot_with_named_interfaces_drives_on_with_no_descriptor_free`.

**Cost.** None.
