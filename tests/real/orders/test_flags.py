"""Flags win over LEASH_KEY and LEASH_RELAY."""
from rig.office import Office
from rig.orders import Desk, serve


def test_each_verb_goes_where_its_flags_say(make_site, monkeypatch):
    exported, typed = Desk(make_site()), Desk(make_site())
    serve(typed.site)
    typed.site.robot().drives()
    monkeypatch.setenv("LEASH_KEY", str(exported.site.folder / "night-shift.key"))
    monkeypatch.setenv("LEASH_RELAY", exported.site.dialled[0])
    hold = typed("hold", "--all", "--why", "spill", "--wait")
    assert hold["obeying"] == ["robot-1"]
    others = [typed.give("limit", 0.3, "--all"), typed.give("model", "nav/1", "--all")]
    assert "hear has a fault" in typed.run("clear", "--all", "--why", "x").stderr
    typed("repeat", hold["id"])
    typed("lift", hold["id"])
    assert typed.ids() == others
    for empty in "--key", "--relay":  # As from an unset variable.
        assert typed.site.leash("order", "hold", "--all", "--why", "x", empty, "").returncode == 2
    assert typed.site.leash("order", "list").stdout == "No order is in force.\n"


def test_an_exported_keys_own_addresses_do_not_win_over_the_flag(make_site, monkeypatch):
    office, other = Office(make_site, leeds=1), make_site()
    monkeypatch.setenv("LEASH_KEY", str(office.hub.folder / "desk.key"))
    hold = "order", "hold", "--all", "--why", "spill", "--relay"
    refused = other.leash(*hold, other.dialled[0])
    assert refused.returncode == 2 and "is none of them" in refused.stderr, refused
    assert office.in_force() == {}
    assert other.leash(*hold, f"127.0.0.1:{office['leeds'].lines[0].port}").returncode == 0
