# A site at its cap kept a replica whose inputs its robots lacked

Area: sites. Status: fixed.

**Found by** two models testing shared pools.

**How it showed.** A robot with a goal image, or with no rear camera, stood for good beside an idle replica that suited it.

**Cause.** A server that rejects every frame is never timed, and an untimed server never counted as useless.

**Fix.** A server is useless to a site if no robot that wants plans both takes its version and has its inputs. A first fix left the version out, and one robot with another pin then hid the flaw.

**Test.** `Loans.ASiteAtItsCapTradesAServerWhoseInputsNoRobotHas` and `Loans.AlsoIfARobotOfAnotherPinHasThem`.
