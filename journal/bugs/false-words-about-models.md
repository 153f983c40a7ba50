# Sound models and robots were blamed or turned away

Area: models. Status: fixed.

**Found by** models that used Leash with a sampling policy, and that compared the adapters with Triton's source.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A policy that swerves left or right at random "got another row's answer". | With few plans, a new draw is another row's answer, byte for byte. | The warning gives both readings. If that frame then varies alone too, the server says that no mix-up was shown. Waiting for those lone calls before warning was weighed: a fair coin passes three of them one time in eight, so the claim would still be false at times. | `Loads.AModelThatPicksASideAtRandom...` |
| A model with BF16 actions never joined, and `--check` did not say why. | Tensors of an unknown type were dropped. | BF16 is read. Over openpi's protocol it has no name, so `leash.serve` converts it, and the server's complaint mentions it. | `Tensor.ReadsBfloats` |
| `--check` exited with 2 for a model on which robots drove. | Triton's metadata does not mark optional inputs. | An input that the config lacks is a fault only if the call fails. | `Triton.AnInputThatItDeclares...` |
| A full queue was blamed on a sound robot's frames. | Triton before 2.42 gives status 400 for every error. | Its two texts for a full queue and a timeout count as busy. | `Triton.AFullQueueOfAnOldOne...` |
| `127.0.0.1` was sent as a TLS server name, which strict servers may refuse. | Every host was. | Only names are. | `SecureModel.IsSentAServerName...` |
| `--check` passed a model that gave each row the first row's committed steps. | No made-up frame had any. | Each has steps, a delay and limits of its own. | `test_check_finds_a_model_that_gives...` |
| `--check --image` passed a plan that stands for its first 0.8 s, and warned that a usable one with a fast 41st step suited no robot. | It judged every step alike. | It tells the steps that a default lease reaches from the rest, as the relay does. | `test_it_warns_of_plans...` |
| A simulation with `bad_share`, and a group 1.3 times as fast as the fleet, reported 269 breaches of P5. 0.4.0 reported none. | Three times the fleet's limit is within what the relay fits for that group, and the audit lets no spoilt answer drive. | A spoilt value is three times the fastest group's limit. | `FakePolicy.ASpoiltValueIsTooFast...` |

All were tested against stand-ins, and none against a real Triton.

**Cost.** None.
