# A server whose every plan was late was ready

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts.

**How it showed.** A model took 800 ms. Status called the server too slow, and its `/readyz` gave 200.

**Cause.** The server judged itself, by whether its model answered. It cannot know a robot's limits or its camera's delay.

**Fix.** A relay tells a server when it finds it slow or wrong. The server is unready after 2 s of that, unless another relay uses
it.

**Test.** `test_a_server_is_ready_only_while_relays_can_use_its_answers`.

**Cost.** Only a server with `http` asks, for 3 bytes in each offer. At first every server was told. The 3 bytes in some of the relay's
replies then moved the simulated fleets of `Sites.AThinLineIsKeptFullAndDoesNotOverflow` from 378 m to 361 m, on its eight seeds. That is
likely chance, but was not traced. Simulated servers have no `http`.
