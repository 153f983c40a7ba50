from rig import BUILD, run


def test_the_bridge_neither_replaces_nor_calls_anything_inside_cyclone():
    """Ubuntu links Cyclone to call its own functions regardless, and its insides change."""
    symbols = [line.split()[-2:] for line in run("nm", "-D", BUILD / "leash-robot").splitlines()]
    cyclones = [(kind, name) for kind, name in symbols if name.startswith("dds")]
    assert cyclones and all(kind == "U" and name.startswith("dds_") for kind, name in cyclones)
    assert {"socket", "recvmsg", "sendmsg"} <= {name for kind, name in symbols if kind == "T"}
