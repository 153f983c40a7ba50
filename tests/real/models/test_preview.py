"""`leash server --check --image`."""
import numpy as np

from rig import FRAME, Kserve, steady


def preview(site, policy, keys, *flags):
    config = site.server_config("trial", Kserve(policy).url, keys)
    done = site.leash("server", "--check", *flags, config)
    return done.returncode, done.stdout + done.stderr


def test_it_saves_exactly_what_the_model_was_given(site):
    given = {}

    def policy(inputs):
        given[inputs["prompt"][0]] = inputs
        return {"actions": steady(0.5, -0.25)}

    keys = ('image = { pixels = "float16", width = 96, height = 32, layout = "CHW", '
            'mean = [0.5, 0.5, 0.5] }\nfloats = "float16"\n')
    status, said = preview(site, policy, keys, "--image", FRAME, "--prompt", "to the dock",
                           "--save", "inputs", "--state=-1,0.1")
    assert status == 0, said
    for file, name in [("0-observation_image", "observation/image"),
                       ("1-observation_state", "observation/state")]:
        saved = np.load(site.folder / f"inputs/{file}.npy")
        assert saved.dtype == np.float16 and np.array_equal(saved, given[b"to the dock"][name])
    assert np.array_equal(saved, np.float16([-1, 0.1, 0, 0, 0]))
    assert (site.folder / "inputs/0-observation_image.jpg").exists()
    assert "step 19   0.500 m/s -0.250 rad/s" in said and "black bars" in said
    assert "note" not in preview(site, policy, 'image.fit = "stretch"', "--image", FRAME)[1]


def test_it_warns_of_plans_that_no_robot_could_use(site):
    def for_the_picture(plan, image=FRAME):
        def policy(inputs):
            return {"actions": plan if inputs["prompt"] == [b"real"] else steady(0.5)}
        return preview(site, policy, "", "--image", image, "--prompt", "real")

    for (status, said), (wanted, words) in [
            (for_the_picture(steady(50)), (0, "suits no robot whose max_speed is under 40")),
            (for_the_picture(steady(0.5, 30)), (0, "whose max_turn_rate is under 24")),
            (for_the_picture(steady(0.005)), (0, "hardly moves")),
            (for_the_picture(np.r_[steady(0, steps=5), steady(0.5)]), (0, "hardly moves")),
            (for_the_picture(np.r_[steady(0.5), steady(5)]), (0, "max_speed is under 2;")),
            (for_the_picture(steady(0.5, steps=101)), (2, "has 101 steps")),
            (for_the_picture(steady(0.5), "absent.jpg"), (2, "must be a readable JPEG")),
            (for_the_picture(steady(0.5), "."), (2, "must be a readable JPEG")),
            (for_the_picture(steady(0.5), "trial.toml"), (2, "is no JPEG"))]:
        assert status == wanted and words in said, said
