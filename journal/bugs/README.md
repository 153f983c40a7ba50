# Bugs

Each note gives one kind of bug: how it showed, its cause, its fix and its test.
[Known issues](../../docs/known-issues.md) says what to do about those that are open.

## Audit

| note | status |
| --- | --- |
| [The audit blamed the robot for a tick that a stop had no room for](audit-blames-a-stop-that-had-no-room.md) | fixed |

## Bases

| note | status |
| --- | --- |
| [An overstated `base_timeout_ms` lets a short freeze jerk the wheels](overstated-timeout-jerks-wheels.md) | open, and no fix is possible |
| [Coarse odometry that loses readings latches a false fault](lost-readings-latch-false-fault.md) | open |
| [A Python worker with a live thread lost its queue before the brake](worker-thread-loses-queue-before-brake.md) | fixed |
| [A `send()` that always took 25 ms never halted the robot](slow-send-never-halts.md) | fixed |
| [A base that acted 0.7 s late lunged every few seconds, and no fault was latched](late-base-never-latches.md) | fixed |
| [A base that only knows a timeout applies a stale command](known-c30-late-write.md) | fixed on a keeper, and an assumption for a base that reads no time |
| [A base that ran late and backward passed for bouncing](late-backward-base-never-latches.md) | fixed |
| [A blocked robot that was parked and pulled free latched a fault](parked-robot-pulled-free-latches-fault.md) | fixed for the first pull |
| [A board that restarted at once lost its first tick on a keeper](quick-restart-loses-first-tick.md) | fixed |
| [A command that a timeout base never got could lead to a jerk](void-command-taken-for-sent.md) | fixed |
| [A command's wait in a descriptor's queue was not counted](descriptor-base-hides-wait.md) | fixed on a keeper, and an assumption for a base that reads no time |
| [A controller on TCP could not drive if it sent anything back](tcp-controller-that-replies.md) | fixed |
| [A floor on frozen robots' metres was halved for the keeper, with a wrong reason](frozen-keeper-drives-less.md) | fixed |
| [A format with few decimals sent speeds over the limit](coarse-format-passes-limit.md) | fixed |
| [A frozen stamp that jittered passed for a running clock](converted-stamp-hides-frozen-odometry.md) | fixed |
| [A full pty blocked the motor loop for good](full-pty-blocks-motor-loop.md) | fixed |
| [A keeper drove through a tick of the brake on the renewal of a plan that was refused](keeper-drives-on-refused-plan.md) | fixed |
| [A keeper turned away the first zero of a robot that restarted at once](quick-restart-meets-own-command.md) | fixed |
| [A keeper turned tighter than any of its commands](keeper-turns-tighter-than-least-radius.md) | fixed |
| [A late base ran twice before its fault latched, or for ever if it was over 3 s late](late-backward-base-runs-twice.md) | fixed |
| [A late blend sped up a base that reads stamps](late-blend-speeds-up-a-stamped-base.md) | fixed |
| [A late tick on a slow link carried a plan past its age limits](late-tick-outlasts-expiry-on-timeout-base.md) | fixed |
| [A link of 0.1 to 3 ms made the loop skip ticks](handed-on-commands-skip-ticks.md) | fixed |
| [A link that was now and then quick lost a tick in each full stop](link-once-quick-skips-ticks.md) | fixed |
| [A link that was quicker than ever brought a step too soon](quicker-link-crowds-pair.md) | fixed on a keeper, and an assumption for a base that reads no time |
| [A loaded robot took 0.53 s to stop, and Leash said that all was well](loaded-robot-passes-for-well.md) | fixed |
| [A lost command, a stall and a freeze in one stop took it past 300 ms](lost-command-spends-time-p3-lacks.md) | fixed |
| [A pause left a false fault of the base that only a person could clear](pause-latches-false-overrun.md) | fixed |
| [A paused base gets old Twist commands afterwards](known-19-stale-twist-after-base-pause.md) | fixed on a keeper, and an assumption for a base that reads no time |
| [A plan whose first command was never sent drew a stop out past 300 ms](void-start-draws-stop-out.md) | fixed |
| [A pressed local stop hid a keeper's fault](local-stop-hides-keepers-fault.md) | fixed |
| [A program that asked for odometry on the base's port made its robot crawl](own-queries-on-port-end-plans.md) | fixed |
| [A program's own base got no zero behind a lost command](own-base-gets-no-zero-behind-lost-command.md) | fixed |
| [A renewal sped up a keeper's wheels that had to go on braking](keeper-speeds-up-above-speed-limit.md) | fixed |
| [A robot whose address changed never heard its UDP keeper again](udp-keeper-lost-with-own-address.md) | fixed |
| [A send() that called the robot lost the whole brake at close()](send-that-calls-robot-loses-brake.md) | replaced by [keeper.md](../keeper.md) |
| [A short stall cost a tick when a plan started soon after a freeze](stall-after-a-late-start-costs-a-tick.md) | fixed |
| [A short stall or a slow link voided a plan's first command](first-command-voided.md) | fixed |
| [A slow serial line hid stale commands](slow-serial-hides-stale-commands.md) | fixed |
| [A sound robot was halted for a plan that slowed before an eased stop](slowing-plan-passes-for-slow-stop.md) | fixed |
| [A stall in a tick that was put off leaves a keeper's link no time](keeper-link-has-no-time-after-a-wait.md) | fixed |
| [A stall made a stamped base's wheels dip and jump back, and the audit passed that](stamped-base-dips-and-jumps.md) | fixed |
| [A stopped robot set off when its base's driver woke](queued-command-moves-stopped-robot.md) | fixed |
| [A timeout of 0 passed for a base that obeys deadlines](zero-timeout-passes-for-deadlines.md) | fixed |
| [A wrong `cmd_vel_timeout_ms` let a plan drive past its expiry](wrong-stamp-timeout-goes-unseen.md) | partly fixed |
| [After a lost command of a brake, an uneven link crowded later steps](lost-brake-crowds-steps.md) | fixed |
| [After a replug, a forked child kept the keeper's port](replugged-keeper-stays-locked-by-child.md) | fixed |
| [After an outage on UDP, wheels that had stopped were told 1 m/s in one step](lost-datagrams-jerk-the-wheels.md) | fixed for long outages, and open for short ones |
| [Another program's baud rate halted the robot for good](probed-port-halts-keeper-for-good.md) | fixed |
| [Commands that left the queue after `accept_by` were confirmed](slow-reader-discard-confirmed.md) | fixed |
| [Each lost command of a brake cost the stop a tick](lost-brakes-draw-stop-out.md) | fixed |
| [In Python, odometry that was stamped ahead never showed rest](future-odometry-never-rests.md) | fixed |
| [Jitter put a brake's first command past the expiry](jitter-delays-first-brake.md) | fixed |
| [Odometry that could not be judged switched the base's check off](old-odometry-stamps-disable-check.md) | fixed |
| [Odometry that proved nothing passed for fresh](frozen-odometry-stamp-ahead-passes.md) | fixed |
| [Odometry with gaps switched the timing of stops off](sparse-odometry-times-no-stop.md) | fixed |
| [On a plain TCP socket half the commands came too late, and the log confirmed them all](tcp-holds-commands-past-deadline.md) | fixed |
| [On a pty or UDP, a stalled reader got every stale command](stalled-reader-gets-backlog.md) | fixed on a keeper, and an assumption for a base that reads no time |
| [One failed write could stop a robot for good](unsent-command-far-time.md) | fixed |
| [One infinite odometry reading latched a false base fault](infinite-odometry-latches-fault.md) | fixed |
| [One late read in a stop left a descriptor's controller moving after 300 ms](polled-base-loses-rest-of-brake.md) | fixed |
| [One lost command of a brake made all the rest late](one-lost-brake-makes-the-rest-late.md) | fixed |
| [One lost frame cost a robot on a keeper a full stop, and a slow link went unnamed](keeper-loss-costs-a-stop.md) | fixed |
| [One pause made a robot on a steady link lose ticks long afterwards](one-pause-spoils-steady-link.md) | fixed |
| [One wild reading latched a fault of the brakes](wrapped-counter-latches-brake-fault.md) | fixed |
| [Plans grew too old in the queue of a controller that reads slowly](slow-reader-starts-stale-plan.md) | fixed |
| [Plans whose speeds varied excused every slow stop](uneven-plans-excuse-slow-stops.md) | fixed |
| [Shortened steps after lost commands sped a base up, or drew its stop out](lost-commands-draw-stop-out.md) | fixed |
| [Starting a multiprocessing worker made a Python robot skip ticks](fork-skips-ticks.md) | fixed |
| [The C++ example got a lasting base fault from a pause](example-faults-after-pause.md) | fixed |
| [The bench test added odometry's delay to the timeout](bench-overstates-timeout.md) | fixed |
| [The bench test drove a held robot, and drove on old keys](bench-test-drives-without-leave.md) | fixed |
| [The bench test passed a base that never stops a right turn](base-test-turns-only-one-way.md) | fixed |
| [The bench test printed a config that the base could not keep](bench-test-flatters-a-base.md) | fixed |
| [The bench test took a third off the example's speed, and gave no reason](bench-slows-the-diff-drive-example.md) | fixed |
| [The brake after a lost command could speed a timeout base up](brake-faster-than-held-speed.md) | fixed |
| [The console did not name the mend for a CAN interface that is bus-off](can-bus-off-never-ends.md) | fixed |
| [The example firmware never loaded its timer's prescaler](example-firmware-clock-runs-fast.md) | fixed |
| [The keeper misread small faults of clocks, resets and compilers](keeper-clocks-and-resets.md) | fixed |
| [Two freezes of 25 ms in writes made a local stop take over 300 ms](two-short-freezes-draw-stop-out.md) | fixed |
| [Two real tests failed after a stall of the host](pretend-wheels-never-brake.md) | fixed |
| [Two short stalls cost a tick if a base that obeys deadlines also stated a timeout](stated-timeout-lets-two-stalls-cost-a-tick.md) | fixed |
| [Two short stalls in one ramp cost a tick](stalls-in-a-ramp-add-up.md) | fixed |
| [`base_timeout_ms = 0` was taken for a base that is sent no deadlines](zero-timeout-without-deadlines.md) | fixed |
| [fork() costs a C++ robot its ticks](cpp-fork-skips-ticks.md) | fixed for the library's bases, and an assumption for a program's own |

## Batches

| note | status |
| --- | --- |
| [A slow model loses metres to trials of batches that no relay asks for](trials-of-unused-batches.md) | open |
| [Middle rows that begin to trade places drive the wrong robots](traded-middle-rows-drive.md) | open |
| [A batch trial had no deadline](batch-trial-has-no-deadline.md) | fixed |
| [A batch trial had no deadline](batch-trial-no-deadline.md) | fixed |
| [A canary behind one URL kept batches from being proved](canary-split-undoes-batches.md) | fixed |
| [A failed batch now and then put off the largest size's retest](retest-put-off-for-ever.md) | fixed |
| [A fleet stood for two seconds when its batch size fell](smaller-batch-sheds-frames.md) | fixed |
| [A frame with no goal proved that a model follows each row's goal](batch-obeys-first-rows-goal.md) | fixed |
| [A model caught mixing rows was retried until it passed](batch-proof-retries-until-lucky.md) | fixed |
| [A model that read one prompt for a whole batch was proved](batch-obeys-first-rows-task.md) | fixed |
| [A model that was seen to mix up rows kept its batches, and passed `--check`](caught-mixer-keeps-its-batches.md) | fixed |
| [A model with few plans lost half its batches, and its shifted rows could pass](shifted-rows-pass-known-row.md) | fixed |
| [A policy that gave `done` only at its goal failed the proof of batches](done-only-at-goal-fails-proof.md) | fixed |
| [A pool of one slot spent 5% of its metres on proving batches that it never used](useless-batches-are-proved.md) | fixed |
| [A reload under the same version mixed rows unseen](known-15-reload-same-version.md) | fixed |
| [A rounded state passed for an echo, and then failed every call](rounded-state-taken-for-echo.md) | fixed |
| [A sampling model's swapped rows drove](batch-proof-noise-and-echo.md) | fixed |
| [A server loses rows of a batch, or starts without them](batch-rows-lost-in-backlog.md) | fixed |
| [A server's own batch curve made capacity read up to 30% low](server-curve-counts-known-row-twice.md) | fixed |
| [A slow batching model that started under load kept to single calls](first-batches-never-come.md) | fixed |
| [Batches were proved, for good, on the first robot's frames](batch-proof-first-robot-only.md) | fixed |
| [Batches with no known row gave robots each other's plans](unwatched-batch-crosses-plans.md) | fixed |
| [No relay asked for the batches that would have made batches cheap](first-batches-priced-out.md) | fixed |
| [Robots stood while a restarted pool proved its sizes](restarted-pool-proves-first.md) | fixed |
| [Rows that the last call left in a model's buffer passed](batch-of-last-call-passes.md) | fixed |
| [The batch proof ignored `done`, named values and scales](batch-proof-ignores-done.md) | fixed |
| [The order of `done` was shown at only one place of a batch](done-order-never-shown.md) | fixed |
| [Under a false load name, up to 45 batches drove wrong, not 15](occasional-known-row-shows-nothing.md) | fixed |
| [With several slots, a replaced model inherited the batch proof](restart-keeps-batch-proof.md) | fixed |

## Blame

| note | status |
| --- | --- |
| [A canary that was late, or hung, stranded its robots beside an idle fallback](slow-pin-never-falls-back.md) | fixed |
| [A pause of the model was held against the robots that were in turn](model-pause-benches-robot.md) | fixed |
| [A quick server that failed half of its calls kept most of the work](half-wrong-server-keeps-its-work.md) | fixed |
| [A quick server that was filed with slower ones was never called again](buried-server-never-timed.md) | fixed |
| [A quick, wrong server took all of a new robot's trials](wrong-server-never-blamed.md) | fixed |
| [A robot crept where only some servers took its cameras or state](robot-creeps-among-servers-with-other-inputs.md) | fixed |
| [A robot some of whose calls hung took the pool](sometimes-slow-robot-takes-the-pool.md) | fixed |
| [A robot that a broken server had failed stood long after, on a full pool](missed-trials-bench-robot.md) | fixed |
| [A robot whose plans were all invalid cost the others metres](invalid-plans-cost-others-metres.md) | fixed |
| [A slow spare got the only useful server left out](slow-spare-benches-the-only-useful-server.md) | fixed |
| [A task with a goal image crept where only some servers took goals](goal-task-creeps-in-mixed-pool.md) | fixed |
| [After a slow spell a relay made no more calls, and its fleet stood for good](slow-spell-stops-all-calls.md) | fixed |
| [Beside a pinned fleet, an unpinned robot never tried the server that would suit it](unpinned-robot-never-probes.md) | fixed |
| [Lost requests were blamed on the model, and stranded the fleet](lost-requests-blamed-on-model.md) | fixed |
| [On a short pool, a robot that keeps restarting can wait twice as long as the rest](restarting-robot-waits-longer.md) | fixed |
| [On an ample pool of two speeds, a failed robot was tried only every 15 s](rare-trials-on-ample-pool.md) | fixed |
| [One robot whose calls were slow took the pool from the rest](slow-trials-eat-the-pool.md) | fixed |
| [One robot's bad instruction cost the others two thirds of their metres](one-bad-instruction-stalls-all.md) | fixed |
| [One robot's large frames made the others crawl](one-robots-large-frames-stall-the-rest.md) | fixed |
| [One server that rejected every frame took the fleet down](rejecting-server-never-blamed.md) | fixed |
| [One slow robot made status call every server too slow](slow-robot-blamed-on-servers.md) | fixed |
| [One unanswered retest idled a server for two minutes](lost-trial-holds-server.md) | fixed |
| [Plans that were too short stranded a pinned robot, even after the mend](short-plans-strand-canary.md) | fixed |
| [Robots that parked between short trips took more than their share](parking-takes-extra-share.md) | fixed |
| [Robots whose frames are slow for the model strand the others](slow-robots-strand-the-others.md) | partly fixed |
| [The trials of failing robots filled a pool, and a sound robot stood](cheap-trials-fill-pool.md) | fixed |
| [Useless servers cost a third of the metres long after they had been left out](useless-servers-teach-their-tier.md) | fixed |
| [Useless servers took every probe](probes-skip-good-server.md) | fixed |

## Building

| note | status |
| --- | --- |
| [Documented exit statuses of 2 were something else](exit-statuses.md) | fixed |
| [Installed without packages, the Python module was not found](python-module-not-found-after-install.md) | fixed |
| [The documents disagreed with the product, and with each other](mistakes-in-the-documents.md) | fixed |
| [The keeper's tests failed on a busy host](emulated-keeper-waits-for-the-host.md) | fixed |
| [postinst could fail on a masked unit](postinst-fails-on-masked-unit.md) | fixed |

## Cameras

| note | status |
| --- | --- |
| [A camera stayed refused after a small step of its clock](stepped-camera-clock-stays-refused.md) | open |
| [A JPEG whose lowest quarter had frozen drove on](half-frozen-jpeg-drives.md) | fixed |
| [A ROS image with hidden padding drove the robot](padded-image-drives-sheared.md) | fixed |
| [A forward step of the wall clock made a frame look younger](forward-step-makes-frame-younger.md) | fixed |
| [A frozen, nearly black raw picture drives under a drawn clock](dark-frozen-picture-drives.md) | fixed |
| [A goal image that was no JPEG was accepted](non-jpeg-goal-accepted.md) | fixed |
| [A goal image with a hole was accepted, and its task never ended](holed-goal-accepted.md) | fixed |
| [A holed JPEG spoilt every frame that carried it as a past one](damaged-frame-spoils-later-ones.md) | fixed |
| [A relay could keep asking for a frame that never came](slow-camera-is-never-asked.md) | fixed |
| [A second publisher on a sensor's topic steered the robot](second-camera-steers-robot.md) | fixed |
| [A sound camera was called silent at each start](sound-camera-halts-each-start.md) | fixed |
| [A stuck camera passed with each new Huffman table](stuck-jpeg-with-own-tables-drives.md) | fixed |
| [A stuck camera that kept stamping its last picture drove a robot 5 m](frozen-camera-drives.md) | fixed |
| [A thin coloured line on a grey picture stopped a sound robot](coloured-line-stops-grey-camera.md) | fixed |
| [A very fast camera wraps the robot's table of frames](fast-camera-wraps-frame-table.md) | fixed |
| [A whole frame that looked torn was refused while the scene stood still](whole-frame-refused-for-ever.md) | fixed. The config now says whether a camera has noise: see [whole-pictures.md](../whole-pictures.md) |
| [A whole progressive JPEG was cut, and then refused as cut](whole-progressive-jpeg-cut.md) | fixed |
| [An `nv12` picture with frozen colours drove on](torn-nv12-colours-drive.md) | fixed |
| [An old start, or a few old bytes, passed for a whole JPEG](small-old-patch-passes.md) | fixed. The config now says whether a camera has noise: see [whole-pictures.md](../whole-pictures.md) |
| [Each restart drove a robot on its stuck camera's buffers](restart-drives-on-stuck-buffers.md) | fixed |
| [Frames that come close together make the camera seem fast](frame-period-sticks.md) | fixed |
| [Frames waited in vain for a camera that delivers late](slower-camera-stalls-robot.md) | fixed |
| [Handing a frame over twice wiped the past frames](repeated-frames.md) | fixed |
| [JPEGs with an old frame's bytes drove](stale-tail-flat-bottom.md) | fixed. The config now says whether a camera has noise: see [whole-pictures.md](../whole-pictures.md) |
| [Late frames of a camera whose clock was ahead passed as fresh](late-frames-of-fast-clock-pass-as-fresh.md) | fixed |
| [One old stamp readmitted a camera whose clock was ahead](one-old-stamp-readmits-fast-clock.md) | fixed |
| [Torn raw pictures from ten buffers drove on](torn-raw-from-ten-buffers-drives.md) | fixed |

## Guard

| note | status |
| --- | --- |
| [Ticks that were skipped with no witness](ticks-skipped-with-no-witness.md) | open |
| [A discarded renewal counted as taken](renewal-taken-on-trust.md) | fixed |
| [A frozen write started a plan on a frame of 519 ms](stamp-lets-old-plan-start.md) | fixed |
| [A pause in the write of a brake command made the loop sleep on](pause-in-brake-stalls-loop.md) | fixed |
| [A plan that the log counted as refused could still drive](refused-plan-starts.md) | fixed |
| [A slow sync held back the brake](known-21-sync-holds-brake.md) | fixed |
| [A step that was slowed twice left its path](twice-slowed-step-rounded-twice.md) | fixed |
| [A tick on a stamped base waits for 8.1 ms](stamped-short-step-waits-too-long.md) | fixed |
| [A withdrawn version's plan started after set_model() had returned](withdrawn-version-starts.md) | fixed |
| [After a lease the wheels dipped and were sped up again](known-7-dip-after-lease.md) | fixed |
| [After a stall had ended an ease, a second short one cost a tick](stall-cuts-ease-then-costs-tick.md) | fixed |
| [After a stall, the next step of a ramp came too soon](known-6-jitter-not-made-up.md) | fixed |
| [Enough freezes behind a held-up control thread ended the ticks](known-c7-ticks-end.md) | fixed |
| [The brake came too soon after a lease's late last command](known-5-last-tick-pair.md) | fixed |
| [With a drifting camera, a pause of 14 ms cost a tick](known-10-stall-costs-tick.md) | fixed |

## Keys

| note | status |
| --- | --- |
| [A restored lone relay kept a revoked operator's hold](restored-lone-relay-takes-revoked-keys.md) | open |
| [A restored master issued a key that its node refused](restored-master-issues-refused-key.md) | open |
| [A returning site takes a revocation that was meant for the other site alone](returner-takes-one-sites-revocation.md) | open |
| [A returning site takes a revoked key whose name became another site's own](own-key-hides-revocation.md) | open |
| [A cut keyring of 0.1.0 readmitted a revoked node, on a relay with no notes](cut-keyring-without-notes.md) | fixed |
| [A failed `issue` counted as a new key](failed-issue-counts-as-new-key.md) | fixed |
| [A handshake under way survived `retire`](retire-misses-dial-under-way.md) | fixed |
| [A killed `leash keys` left drafts that hold secrets](killed-keys-leaves-drafts.md) | fixed |
| [A node that shared a relay's name never used that relay](same-name-as-relay.md) | fixed |
| [A note of a revocation that could not be written was never written](unwritten-note-is-never-retried.md) | fixed |
| [A pool's key was not read again after `chmod`](pool-key-not-reread-after-chmod.md) | fixed |
| [A relay that knew nothing vouched for keys, and for a retirement](silence-taken-for-consent.md) | fixed |
| [A relay that was restored whole took a revoked key](relay-without-notes-takes-older-keyring.md) | fixed |
| [A relay's `--check` passed a keyring that its service refused](root-check-passes-keyring-service-refuses.md) | fixed |
| [A relay's pause and a restart gave a false doubled key](false-key-doubled.md) | fixed |
| [A reload ended a node that was still starting](early-reload-ends-node.md) | fixed |
| [A restored key file handed a robot to the stolen relay](old-key-hands-robot-to-stolen-relay.md) | fixed |
| [A restored relay took an order from a revoked operator](restored-relay-obeys-revoked-operator.md) | fixed |
| [A revocation during a rotation was lost once the list of hubs had changed](voters-entry-loses-revocation.md) | fixed |
| [A second administrator was not told why `revoke` failed](keyrings-group-cannot-revoke.md) | fixed |
| [A site that returned took a key that was revoked while it was away](returning-site-takes-revoked-key.md) | partly fixed |
| [A site that was renamed as it returned held no robot](renamed-returning-site-is-not-held.md) | fixed |
| [A wildcard or a common name passed for the broker's address](wildcard-certificate-passes-for-address.md) | fixed |
| [After the master was restored whole, `retire` locked out a newer node](whole-restore-locks-out-newer-node.md) | fixed |
| [An old note overrode a newer master's list of sites](old-note-overrides-newer-master.md) | fixed |
| [An older keyring undid `retire`](older-keyring-undoes-retire.md) | fixed |
| [Doubled packets make a relay say that a sound key is wrong](doubled-handshake-blames-key.md) | fixed |
| [Hubs confirmed a revocation that no disk had](hubs-confirm-unsaved-revocation.md) | fixed |
| [Issuing a key overwrote another site's key of the same name](issue-overwrites-other-sites-key.md) | fixed |
| [On a restored keyring, `retire` locked out the nodes that came after the backup](retire-overlooks-nodes-after-restore.md) | fixed |
| [Reloading a large keyring braked the fleet](large-keyring-reload-brakes.md) | fixed |
| [Reloading every key at once halved a fleet's speed for a second](all-keys-at-once-slow-fleet.md) | fixed |
| [Removing a site widened a key that was for that site alone](removing-site-widens-narrowed-key.md) | fixed |
| [Replacing the secret handed the fleet to the stolen relay](retired-relay-keeps-steering.md) | fixed |
| [Restoring one site's master keyring held another site's robots](restored-master-holds-another-site.md) | fixed |
| [Servers that shared a key pushed each other off in silence](two-servers-one-key.md) | fixed |
| [Status and a watcher disagreed about revoked robots](revoked-two-verdicts.md) | fixed |
| [Under the packaged service, a robot could not note its key](unit-cannot-note-taken-key.md) | fixed |
| [`--reserved-slots 010` reserved eight](padded-reserve-read-as-octal.md) | fixed |
| [`key_doubled` stood for an hour after both robots had signed off](key-doubled-outlasts-sign-off.md) | fixed |
| [`keys retire` passed over a relay that no directory listed](retire-skips-unlisted-member.md) | fixed |
| [`leash keys` forgot its own last revocation](revoke-is-not-noted.md) | fixed |
| [`leash keys` told the operator to update relays only](keys-advice-omits-archive.md) | fixed |
| [`retire` locked out linked replicas](retire-locks-out-linked-replicas.md) | fixed |
| [`revoke --keep-newest` left an older key at a restored site](keep-newest-leaves-older-key.md) | fixed |
| [`revoke` reported success on a restored keyring, and the robot drove on](revoke-misses-after-restore.md) | fixed |
| [reload_key() failed after a change of directory](reload-key-after-chdir.md) | fixed |

## Lab

| note | status |
| --- | --- |
| [Findings that are not yet traced](findings-not-yet-traced.md) | open |
| [The outside check calls two late zeros in a row a breach of P5](outside-check-blames-two-late-zeros.md) | open |
| [A `relays:steering` fault could strike nobody](steering-fault-strikes-nobody.md) | fixed |
| [A column that numbered the calls gave batch sizes](capacity-takes-counter-for-batch-size.md) | fixed |
| [A fault that delayed a lift cost nothing in the report](delayed-lift-is-charged-to-nobody.md) | fixed |
| [A histogram's buckets were read as calls](capacity-ignores-histogram-counts.md) | fixed |
| [A pin that no server had was blamed on speed](capacity-blames-speed-for-unserved-pin.md) | fixed |
| [A refused sandbox took away the running one's speed limit](refused-sandbox-drops-running-ones-limit.md) | fixed |
| [A report charged a relay's death with other stands](report-blames-fault-for-a-hold.md) | fixed |
| [A report charged almost nothing for robots that were down](dead-robots-cost-nothing.md) | replaced by [fault-costs.md](../fault-costs.md) |
| [A report did not say what the run had left undone](fault-after-end-passes-unmade.md) | fixed |
| [A sandbox at its computer's own name listened on loopback](own-host-name-listens-on-loopback.md) | fixed |
| [A sandbox that was refused still wrote its configs](refused-sandbox-writes-configs.md) | fixed |
| [A sandbox under `nohup` ended at logout](sandbox-dies-under-nohup.md) | fixed |
| [A sandbox's config refused the manual's `[log]`](sandbox-config-refuses-manuals-tables.md) | fixed |
| [An answer stated a curve that it had not used](capacity-states-curve-it-did-not-use.md) | fixed |
| [An audit joined the folders of two runs](audit-joins-folders-of-two-runs.md) | fixed |
| [An audit passed a run in which a node had crashed](audit-passes-a-crashed-run.md) | fixed |
| [An audit took another run's twins](audit-takes-changed-twins.md) | fixed |
| [An order for an area crashed the simulator](area-order-wakes-dozing-robot.md) | fixed |
| [Calls on a P100 were left out as percentiles](capacity-drops-slow-gpus-as-totals.md) | fixed |
| [Capacity measured a fleet's start, and sampled faults of relays wrongly](capacity-cuts-warm-up.md) | fixed |
| [Capacity misread three kinds of latency file](capacity-misreads-latencies.md) | fixed |
| [Decimal commas were taken for two columns](capacity-splits-decimal-commas.md) | fixed |
| [Frozen robots did not count against the time with a plan](dead-robots-leave-fresh-share.md) | fixed |
| [One batch size over 64 made every batch's time pass for one frame's](capacity-batch-column.md) | fixed |
| [The audit called a right command misattributed, on a tight and slowed curve](audit-magnifies-rounding-on-a-curve.md) | fixed |
| [The audit excused a missed tick for a stall that must cost none](audit-excuses-short-stall.md) | fixed |
| [The audit excused any close pair for a timer that was 0.4 ms late](audit-excuses-close-pair.md) | fixed |
| [The audit passed over linked folders, and counted shared segments twice](audit-skips-linked-folders.md) | fixed |
| [The audit passed short steps in an eased robot's stops, and after a freeze](audit-passes-unexplained-short-step.md) | fixed |
| [The audit refused a brake step that only undid a lost rise](audit-refuses-an-undone-rise.md) | fixed |
| [The audit refused a rightly shortened brake step on a base that reads stamps](audit-refuses-a-stamped-short-step.md) | fixed |
| [The audit timed a stop by the next row, and not by the wheels](audit-times-rest-by-the-next-row.md) | fixed |
| [The lab's radios and places misjudged some runs](radios-and-places.md) | fixed |
| [The network's latency sized the pool](capacity-takes-network-column-for-model.md) | fixed |
| [The outside check gave an eased stop too much time to spare](outside-check-overrates-an-eases-slack.md) | fixed |
| [The outside check reported two false breaches](outside-check-reports-two-false-breaches.md) | fixed |
| [The report misled about robots that share a process](crowds-mislead-the-report.md) | fixed |
| [The search called some recoveries slow that were not](search-misjudged-recovery.md) | fixed |
| [The search said that a hold was ignored, after it had been lifted](search-misses-a-lift-within-a-tick.md) | fixed |
| [`leash capacity` gave the answer for 1,500 ms under the heading 500 ms](capacity-wrong-expiry.md) | fixed |
| [`leash capacity` knew no orders](capacity-counts-orders-as-servers.md) | fixed |
| [`leash capacity` left a pool's one fast server out of its sample](capacity-drops-rare-server.md) | fixed |
| [`leash capacity` left failed and slow calls out in silence](capacity-drops-calls.md) | fixed |
| [`leash capacity` named one round trip, and answered for another](capacity-ignores-round-trip.md) | fixed |
| [`leash capacity` read 1.250 ms as 1.25 ms](capacity-thousands-mark.md) | fixed |
| [`leash capacity` read 17% low for pinned groups](capacity-low-for-pins.md) | fixed |
| [`leash run` called P3 broken for a stop that was in time](run-calls-timely-timeout-broken.md) | fixed |

## Library

| note | status |
| --- | --- |
| [Programs started from a listener ignore SIGTERM](listener-children-ignore-signals.md) | open |
| [A Notice that called the robot read freed memory](notice-reads-freed-robot.md) | fixed |
| [A Python listener of over 3 s crashed the program's exit](slow-listener-crashes-exit.md) | fixed |
| [A Python listener swallowed the SIGTERM that its program waited for](listener-swallows-awaited-sigterm.md) | fixed |
| [A Robot in a global crashed in mid-brake at exit](global-robot-aborts-at-exit.md) | fixed |
| [A Robot in a multiprocessing worker did not brake at its exit](no-brake-at-worker-exit.md) | fixed |
| [A blocked Notice hung close() and the exit](blocked-notice-hangs-exit.md) | fixed |
| [A clean exit did not repeat a last zero that was lost](last-zero-lost-at-exit.md) | fixed |
| [A descriptor_base that was made before a fork never drove](base-made-before-fork.md) | fixed |
| [A destroyed robot stayed online and obeyed its fleet manager](destroyed-robot-stays-online.md) | fixed |
| [A forked worker's Robot said nothing, if its parent had had one](forked-robot-is-mute.md) | fixed |
| [A hold that was set just before `exit()` was lost](exit-loses-hold.md) | fixed |
| [A listener's exit() cut short the brake of another exit()](listener-exit-cuts-brake.md) | fixed |
| [A paused ROS robot that was told to exit sent no zero and did not sign off](sigterm-after-pause-no-sign-off.md) | fixed |
| [A robot's program could not exit while a sync of its log hung](hung-log-blocks-exit.md) | fixed |
| [A second close() returned while the robot still drove](second-close-returns-early.md) | fixed |
| [A setter that was called with no pause used up memory](busy-caller-grows-memory.md) | fixed |
| [A slow error hook crashed a Python program's exit](slow-error-hook-crashes-exit.md) | fixed |
| [A thread that a base started inherited the tick's priority](base-thread-inherits-tick-priority.md) | fixed |
| [At an exit, listeners heard a `done` that the log never had](unlogged-done-told-at-exit.md) | fixed |
| [Leash's own threads outranked its tick](own-threads-outrank-the-tick.md) | fixed |
| [Python's `reload_key()` made another thread's stop wait for the disk](reload-key-holds-up-python-stop.md) | fixed |
| [Python's exit ended a motor driver in a daemon process before the brake](exit-kills-driver-before-brake.md) | fixed |
| [The example robots left their task unfinished](example-robots-leave-their-task-open.md) | fixed |
| [With standard error closed, the console wrote to the motors](closed-stderr-writes-to-motors.md) | fixed |
| [Without real-time priority, a busy host missed ticks](known-9-no-priority.md) | fixed |
| [`leash robot --check` would not show a library robot's config](check-refuses-library-robots-config.md) | fixed |
| [exit() lost task ends, and hung if a listener called it](exit-and-listeners.md) | fixed |

## Logs

| note | status |
| --- | --- |
| [A segment with a bad sector was never deleted](bad-sector-is-never-deleted.md) | open |
| [A board with another robot's key filed the first robot's last drive under the second](rekeyed-board-misfiles-log.md) | fixed |
| [A boot that a restore cut short read as a power cut](restore-cuts-boot-short.md) | replaced by [log-verdicts.md](../log-verdicts.md) |
| [A boot that was lost with its disk passed for no record](time-between-disks-is-no-record.md) | replaced by [log-verdicts.md](../log-verdicts.md) |
| [A brake that did not reach rest had no cause](brief-brake-unnamed.md) | fixed |
| [A call that died in silence put the archive 110 s behind](dead-call-delays-archive.md) | fixed |
| [A clip could lack the very incident that it was kept for](clips-lose-the-incident.md) | fixed |
| [A clip that an exit cut short was listed as whole](clip-cut-by-exit-listed-as-whole.md) | fixed |
| [A clip's write that never returns blocks the robot's exit](stuck-clip-blocks-exit.md) | fixed |
| [A clock that had been ahead hid a lost boot](clock-ahead-hides-lost-boot.md) | fixed |
| [A clock that was ahead in a disk's last boot hid the time between two disks](fast-clock-hides-disk-gap.md) | fixed |
| [A clock that was put right in an outage hid that outage](corrected-clock-hides-outage.md) | fixed |
| [A clock that was set forward while the bridge was down aged a saved hold](set-forward-while-down.md) | fixed |
| [A copy of a driving robot's log said "no record" of what came after it](copy-answers-past-its-end.md) | replaced by [log-verdicts.md](../log-verdicts.md) |
| [A crash 3 s after a task's `done` left no trace of it](done-lost-by-kill.md) | fixed |
| [A crash lost a standing robot's last holds and instructions](crash-loses-standing-orders.md) | fixed |
| [A finished route's stop was blamed on the next order](route-end-blamed.md) | fixed |
| [A folder restored from the archive listed no candidates](restored-from-archive-drops-candidates.md) | fixed |
| [A folder with no segment left passed the audit, and blocked exports](audit-passes-robot-that-lost-all.md) | fixed |
| [A forked worker kept the log's lock](forked-child-keeps-log-lock.md) | fixed |
| [A hold that was sent during a pause was lost behind images](hold-lost-behind-images.md) | fixed |
| [A lack of permission was called damage](unreadable-log-called-damaged.md) | fixed |
| [A large clip deleted its own incident](large-clip-deletes-its-own-incident.md) | fixed |
| [A log in memory passed for durable](log-in-memory-passes-for-durable.md) | fixed |
| [A log that was copied into a new archive folder read as damaged](hand-copied-log-reads-damaged.md) | fixed |
| [A log whose oldest segment was emptied was called intact](emptied-oldest-intact.md) | fixed |
| [A long disk outage erased its own cause](outage-erases-its-cause.md) | fixed |
| [A long pause in a clean exit dropped the rest of the log](long-freeze-in-exit-loses-log-end.md) | fixed |
| [A long task's goal image dropped out of the ring](goal-image-leaves-ring.md) | fixed |
| [A mark with no clip was not listed](mark-without-clip-not-listed.md) | fixed |
| [A new robot's cut call made the check of an archive fail](empty-archive-folder-fails-verify.md) | fixed |
| [A parked robot's log missed a clock step for a minute](parked-clock-step-missed.md) | fixed |
| [A printed time named the tick before it](printed-time-is-tick-before.md) | fixed |
| [A pruned first boot of 0.3.0 was taken to follow a new disk's boot](old-boot-adopted-by-new-disk.md) | fixed |
| [A region's archive never left its first port](region-archive-keeps-stale-port.md) | fixed |
| [A remade log folder lost the speed limit and the overrun fault](restraints-lost-with-log-folder.md) | fixed |
| [A replay left out the frames that ended tasks](replay-skips-frames-that-said-done.md) | fixed |
| [A restart can refill the budget for clips](restart-refills-clip-budget.md) | fixed |
| [A restored backup made retention delete the newest records](restore-deletes-newest.md) | fixed |
| [A restored or swapped disk made a sound archive read as damaged and out of order](restore-false-damage.md) | fixed |
| [A reused board's poses, frames and clips were credited to its new robot](export-names-last-robot-for-all-boots.md) | fixed |
| [A robot never sent a clip again](lost-clips-not-sent-again.md) | fixed |
| [A robot or an archive wrote on under a bare mount point](unmounted-card-logs-to-memory.md) | fixed |
| [A robot stood for minutes after a spell of slow syncs](slow-disk-spell-outlasts.md) | fixed |
| [A robot with short boots never noticed damage in its archive](restarts-never-check-the-archive.md) | fixed |
| [A robot's copy and its archive exported as two robots](copy-and-archive-make-two-robots.md) | fixed |
| [A running robot did not resend what its archive had lost](archive-loss-not-resent.md) | fixed |
| [A saved budget for clips was taken as it stood](saved-clip-budget-is-not-bounded.md) | fixed |
| [A second incident pushed out the first](stop-after-mark-pushes-out-the-mark.md) | fixed |
| [A shorter second copy hid records](shorter-copy-hides-records.md) | fixed |
| [A spare board put an archive out of order](spare-board-false-damage.md) | fixed |
| [A start that wrote nothing made `log at` invent a repeated time](empty-boot-doubles-time.md) | fixed |
| [A suspend counted toward `keep_days`](suspend-counts-as-running.md) | fixed |
| [A wrong clock hid deleted drives and a lost boot](deleted-time-passes-for-no-record.md) | replaced by [log-verdicts.md](../log-verdicts.md) |
| [After a board was copied in by hand, its archive took all later time for no record](hand-copy-ends-archive.md) | replaced by [log-verdicts.md](../log-verdicts.md) |
| [After a freeze at rest, a stop's records were said to be deleted](stop-said-deleted.md) | fixed |
| [After a new disk, drives that were pruned from the archive passed for no record](pruned-disk-passes-for-no-record.md) | replaced by [log-verdicts.md](../log-verdicts.md) |
| [An archive that died before listing a segment said that the robot was killed there](unlisted-segment-ends-log.md) | fixed |
| [An archive's open copy was trusted further than it went](open-copy-trusted-too-far.md) | fixed |
| [An empty `folder` passed `--check`](empty-folder-passes-check.md) | fixed |
| [An exit tried the archive only once](exit-tries-archive-once.md) | fixed |
| [An export dropped a robot that had only clips](export-drops-named-robot-in-silence.md) | fixed |
| [An export of a whole archive stopped with no word](archive-export-ends-silently.md) | fixed |
| [An old copy beside a pruned log broke P5](audit-of-old-copy-finds-false-loss.md) | fixed |
| [An unwritable log folder did not make the constructor throw](unwritable-folder-does-not-throw.md) | fixed |
| [Any folder with a manifest lost its last candidates](retired-robot-loses-last-ticks.md) | fixed |
| [At Python's exit, one robot drove on while another waited for its archive](robot-drives-on-while-another-closes.md) | fixed |
| [At the end of an archive, `log at` ruled out what the robot really did](archive-end-false-candidates.md) | fixed |
| [Damage that erased a step of the clock made a drive pass for no record](damage-hides-clock-step.md) | fixed |
| [Damage to a boot's last segment passed for a power cut](last-segment-damage-hidden.md) | fixed |
| [Damage to the newest boot's end read as a power cut](newest-boot-end-lost.md) | fixed |
| [Every local user could read logs and images](logs-readable-by-all.md) | fixed |
| [Exports and replays left out damaged frames in silence](exports-hide-damaged-images.md) | fixed |
| [Just after a copy's end, `log at` said that a driving robot stood](copy-end-says-standing.md) | replaced by [log-verdicts.md](../log-verdicts.md) |
| [Logs of 0.3.0 gained candidates that it could never have sent](old-logs-gain-candidates.md) | fixed |
| [Old clips kept a disk full after clips were turned off](clips-turned-off-keep-disk-full.md) | fixed |
| [On a board with no battery clock, a lost boot passed as sound](unset-clock-hides-loss.md) | fixed |
| [On a disk that was already full, the ring gave up nothing](full-disk-ring-keeps-all.md) | fixed |
| [On a sound disk, a busy log dropped holds and speed limits](busy-log-drops-holds.md) | fixed |
| [One bad sector hid the rest of its segment](bad-sector-hides-rest-of-segment.md) | fixed |
| [One boot's wrong date hid every robot's clips](one-clock-ahead-hides-all-clips.md) | fixed |
| [One dropped call kept a robot from refilling its archive](lost-reply-leaves-archive-unfilled.md) | fixed |
| [One failed read made the archive drop a sound manifest](one-read-error-forgets-manifest.md) | fixed |
| [One reason to stand hid the others](halt-hides-later-stop.md) | fixed |
| [One unreadable file stopped all of a robot's archiving](archive-bad-sector-blocks-all.md) | fixed |
| [Past frames never grew too old](past-frames-never-age.md) | fixed |
| [Pruning a swapped board's segments of 0.3.0 read as damage](old-manifest-false-damage.md) | fixed |
| [Pruning an archive after a restore and a swap read as damage](pruned-after-restore-reads-damaged.md) | fixed |
| [Read errors after a power cut made a whole archive read as damaged](read-error-at-boot-damages-archive.md) | fixed |
| [Readers ignored the good copy that the archive had confirmed](good-copy-ignored.md) | fixed |
| [Readers passed a time whose track and marks were dropped](outage-drops-track-in-silence.md) | fixed |
| [Readers passed over a linked site, and refused a packaged archive](verify-passes-over-linked-site.md) | fixed |
| [Retention deleted past a segment that it had to keep](rekeyed-retention-makes-gap.md) | fixed |
| [Swapped boards still misled readers of an archive](spare-board-prune-false-damage.md) | fixed |
| [The archive confirmed files that it had never synced](confirms-unsynced-copy.md) | fixed |
| [The archive took a block that a power cut then took back](hung-card-spoils-archive-verdict.md) | fixed |
| [The archive's default address failed without IPv6](archive-needs-ipv6.md) | fixed |
| [The check for retiring a robot read only the archive](retire-check-passes-without-last-boot.md) | fixed |
| [The documented check of a sound archive failed](archive-notes-break-verify.md) | fixed |
| [The fleet manager heard of a pick's end before the log had it](pick-reported-before-it-is-logged.md) | fixed |
| [The image ring took the last room of a nearly full disk](ring-fills-last-room.md) | fixed |
| [The log blamed the servers for a slow disk](slow-disk-blamed-in-log.md) | fixed |
| [The manual gave a hundredth of what a card is sent](card-wear-understated.md) | fixed |
| [Training rows had the commands of another moment, or of another task](training-actions-from-another-time.md) | fixed |
| [Two clock steps in one segment hid the drive between them](clock-steps-hide-drive.md) | fixed |
| [With no battery clock, a reboot struck real commands from the log](no-rtc-drops-candidates.md) | fixed |
| [With no battery clock, disks read out of order](unset-clock-misorders-disks.md) | fixed |
| [`--stops` left out a stop within its window](stop-left-out-of-its-window.md) | fixed |
| [`--to` alone passed a deleted time as sound](to-alone-passes-deleted.md) | replaced by [log-verdicts.md](../log-verdicts.md) |
| [`leash archive --check` passed a folder that was a file](check-passes-archive-that-cannot-start.md) | fixed |
| [`log at` blamed a relay that failed only after the stop](later-fault-blamed-for-stop.md) | fixed |
| [`log at` blamed a stop on a fault that began just after it](later-fault-blamed.md) | fixed |
| [`log at` blamed stops on what came later](eased-stop-wrong-cause.md) | fixed |
| [`log at` blamed the answer for a gap in the camera, or a slow card](camera-gap-blamed-on-answer.md) | fixed |
| [`log at` blamed the camera for frames that were too large](log-blames-camera-for-large-frames.md) | fixed |
| [`log at` called a halt by the odometry check a local stop](base-fault-called-local-stop.md) | fixed |
| [`log at` credited a command to the next task](at-credits-wrong-instruction.md) | fixed |
| [`log at` named only the relay for a late camera](late-camera-blamed-on-relay.md) | fixed |
| [`log at` said "no record" of a tick that may have been braking](candidates-outlast-the-index.md) | fixed |
| [`log follow` went silent when the folder started again from 1](follow-goes-silent.md) | fixed |
| [`verify` called a sound copy of a driving robot's log damaged](copy-of-driving-robot-damaged.md) | replaced by [log-verdicts.md](../log-verdicts.md) |
| [`verify` cannot tell a swapped board's oldest segments from lost ones](swapped-board-pruned-early.md) | fixed |
| [`verify` passed a region's archive without reading it](verify-passes-over-sites.md) | fixed |
| [`verify` reported damage in sound folders that were in use](verify-races-archive.md) | fixed |

## Models

| note | status |
| --- | --- |
| [A run of odd answers ends the check of a steered robot's curve](run-of-odd-answers-frees-straying-robot.md) | open |
| [A slow spell left a wide server with a slot or two](slow-spell-narrows-server.md) | open |
| [A sound fallback cannot free a robot that has lost its path](sound-fallback-inherits-lost-path.md) | open |
| [After a noisy wait, a steered robot stands on a path that leads beside it](noisy-wait-stops-turning-robot.md) | open |
| [Noise stops a steered robot that swings onto a line](noisy-lane-change-stops-robot.md) | open |
| [Noisy waypoints stop a steered robot on a path that it could follow](noise-stops-steered-robot.md) | open |
| [A `done` that was a dict passed for absent](done-in-a-dict-is-passed-over.md) | fixed |
| [A canary's invalid plans were counted against the sound version](canary-failures-counted-for-other-version.md) | fixed |
| [A failed reload's weights answered under another's name](failed-reload-around-another-drives.md) | fixed |
| [A lone GPU's error quoted one customer's task to another](batch-error-quotes-other-customer.md) | fixed |
| [A model that lagged by one call drove robots on each other's plans](lagging-model-crosses-plans.md) | fixed |
| [A model that wants a bearer token could not be reached over openpi's protocol](bearer-token-refused.md) | fixed |
| [A model whose name's first address was silent was never reached](model-name-dead-first-address.md) | fixed |
| [A model with no echo and two versions behind a balancer never served](two-versions-behind-balancer.md) | fixed |
| [A model's computer that died in a warm-up cost two minutes](lost-host-in-warm-up.md) | fixed |
| [A model's numbers were read by a guess](output-read-by-a-guess.md) | fixed |
| [A pod of the Kubernetes manifest never became ready](manifest-pod-is-never-ready.md) | fixed |
| [A policy's cancellation ended `leash.serve`](cancelled-call-ends-served-model.md) | fixed |
| [A proxy that crosses the replies of a model with no echo is not seen](crossed-replies-with-no-echo.md) | fixed |
| [A queued task was told to continue the last task's plan](queued-task-gets-old-committed-plan.md) | fixed |
| [A rate limit took the server out of the pool, and its retries kept it out](gateway-limit-drops-slots.md) | fixed |
| [A restarted robot stood on a new task, for the last one's lost path](new-boot-inherits-lost-path.md) | fixed |
| [A second version, or a dropped answer, freed a robot that had lost its path](second-version-frees-straying-robot.md) | fixed |
| [A serial openpi model with two slots drove a quarter as far](handshake-hides-serial-model.md) | fixed |
| [A server called its frozen model ready again](hung-model-rejoins.md) | fixed |
| [A server that resumes from a pause serves frames that are long dead](paused-server-serves-dead-frames.md) | fixed |
| [A server with no `[model.goal]` threw a task's goal away](goal-ignored-by-server.md) | fixed |
| [A shadow whose plans were too short to drive looked flawless](shadow-with-short-plans-looks-sound.md) | fixed |
| [A sideways speed drove as a turn rate](sideways-speed-drives-as-turn.md) | fixed |
| [A slot limit that fell wrongly took 1,200 calls to rise](slot-limit-slow-to-rise.md) | fixed |
| [A steered base drove paths that no model had drawn](steered-base-leaves-its-path.md) | fixed |
| [A steered robot drove a slow, noisy path at nearly three times its pace](noisy-waypoints-outrun-their-path.md) | fixed |
| [A steered robot drove off a waypoint path that was too tight for it](steered-robot-takes-too-tight-waypoints.md) | fixed |
| [A steered robot left a noisy curve at 0.15 m/s](slower-noisy-curve-is-left.md) | fixed |
| [A steered robot left a slow, noisy curve](slow-noisy-curve-is-left.md) | fixed |
| [A steered robot stood for good as it swung onto a straight line](clean-lane-change-stops-robot.md) | fixed |
| [A steered robot widened any turn that its relay passed on](steered-robot-widens-old-relays-turns.md) | fixed |
| [A trial that killed the model was repeated for ever](trial-crash-loop.md) | fixed |
| [A very quick model's short path turns its robot slowly](quick-model-turns-slowly.md) | fixed |
| [A very slow shadow was called unusable, and never late](slow-shadow-called-unusable.md) | fixed |
| [A waypoint path that needed more than `max_turn_rate` was not slowed](waypoints-over-turn-limit-run-wide.md) | fixed |
| [A waypoint plan's first turn never drove](waypoints-turn-skipped.md) | fixed |
| [After 64 model versions, a relay wiped the counts of those that served](many-versions-wipe-outcomes.md) | fixed |
| [After a failed reload, the new function answered under the old version](failed-reload-keeps-new-function.md) | fixed |
| [After a reload under the same version, two middle rows could trade plans for a minute](middle-rows-traded.md) | fixed |
| [After one hang, a server flooded its model with warm-ups](warm-ups-pile-up-after-a-hang.md) | fixed |
| [An uncalled server kept a false version for ever](hot-reload-version-stale.md) | fixed |
| [An unreadable KServe version drove, and was logged as JSON](kserve-version-misread.md) | fixed |
| [Another KServe model's reply was logged under the URL's name](other-models-reply-logged-under-urls-name.md) | fixed |
| [As a container's first process, `leash.serve` ignored SIGTERM](served-model-ignores-sigterm-in-pod.md) | fixed |
| [Behind a proxy that queued a second connection, a model with no echo drove nobody](queued-connection-stalls-server.md) | fixed |
| [Each TLS connection to a model read all the system's authorities](tls-reloads-authorities.md) | fixed |
| [In a batch, `done` was lost, and robots drove through their goals](served-batch-loses-done.md) | fixed |
| [In float16, the warm-up's budget was infinite](half-float-budget-is-infinite.md) | fixed |
| [Millimetres of noise in waypoints swung a standing robot about](waypoints-noise-spins.md) | fixed |
| [New weights drove under the version in an old connection's metadata](metadata-version-stale.md) | fixed |
| [New weights inside a Triton ensemble passed a pin](triton-ensemble-hides-new-weights.md) | fixed |
| [Noise moved a robot whose waypoints said "wait, and then go"](waypoints-wait-then-go-moves.md) | fixed |
| [On a busy server, each frame waited for its connection](handshake-before-every-call.md) | fixed |
| [One failed request hid an ensemble](one-failed-lookup-hides-ensemble.md) | fixed |
| [One lost warm-up kept a mended model out of the pool](lost-warm-up-keeps-model-out.md) | fixed |
| [One message too many gave each robot the previous request's answer](stray-message-shifts-answers.md) | fixed |
| [One odd answer ended the check of a steered robot's curve](one-odd-answer-frees-straying-robot.md) | fixed |
| [One passing error in a warm-up turned the echo off](echo-lost-after-warm-up-error.md) | fixed |
| [One short pause of a model cost its server all slots but one](model-pause-shrinks-server.md) | fixed |
| [Plans of two lengths failed their whole batch](served-rows-of-two-lengths-fail.md) | fixed |
| [Reloads from a signal's handler](reloads-from-signals.md) | fixed |
| [Some reported versions were logged as another](version-misread.md) | fixed |
| [Sound models and robots were blamed or turned away](false-words-about-models.md) | fixed |
| [Tasks that a model ended at their first frame were missing from status](task-done-at-once-is-not-counted.md) | fixed |
| [The checks of batches took two sites' robots of one name for one](namesakes-share-batch-checks.md) | fixed |
| [Under a speed limit, a model was told steps that the robot did not drive](committed-steps-ignore-speed-limit.md) | fixed |
| [With `batch = true`, a `batched` policy got two dimensions for the rows](batch-key-doubles-served-dimension.md) | fixed |
| [With a 350 ms model, a waypoint path of 15 cm never drives](short-path-never-drives.md) | fixed |
| [With a quick waypoint model and a long expiry, a robot weaved for ever](waypoints-weave-on-a-line.md) | fixed |
| [`--check` named no mend for a GR00T policy that needs past frames](groot-views-have-no-history.md) | fixed |
| [`--check` passed a model of 1.5 s, and timed a cache](check-passes-slow-or-cached-model.md) | fixed |
| [`done` beside a plan of no steps never ended the task](done-without-steps-ignored.md) | fixed |
| [`done` beside an empty list of steps ended no task](done-beside-empty-list-is-refused.md) | fixed |
| [`leash.serve` lost a row's `done`](done-lost-in-a-served-batch.md) | fixed |

## Networks

| note | status |
| --- | --- |
| [A Fast DDS node that was paused past its lease was never heard again](paused-node-never-heard-again.md) | fixed |
| [A busy link to a server stayed narrow once its path grew longer](longer-path-freezes-window.md) | fixed |
| [A few quick calls on a far server slowed the fleet](quick-call-forgets-far-path.md) | fixed |
| [A large frame or goal image never arrives](large-image-never-arrives.md) | fixed |
| [A line that lost 0.1% of its packets often got no parity](light-loss-gets-no-parity.md) | fixed |
| [A lone relay's restart cost up to 2.19 s](lone-relay-restart.md) | fixed |
| [A metered modem carried twice what the manual allows](modem-uses-twice-its-allowance.md) | fixed |
| [A name look-up aborted a robot that could start no thread](name-lookup-aborts-robot.md) | fixed |
| [A name lookup of over 1.3 s meant no link, ever, and no message](slow-name-lookup.md) | fixed |
| [A relay whose port was blocked passed for well](new-port-hides-cut-off-relay.md) | fixed |
| [A short, slow waypoint path never drove](slow-short-path-stands.md) | fixed |
| [A speed limit that jittered at 5 Hz stopped the robot every two seconds](slow-jitter-stops-robot.md) | fixed |
| [A switch back to IPv6 took 4 s](switch-to-ipv6-takes-four-seconds.md) | fixed |
| [A window missed a loss in a boot's last segment](window-misses-loss-behind-lost-anchor.md) | fixed |
| [A window over a lost stretch passed as sound](window-misses-loss.md) | fixed |
| [A zero-padded IPv4 address was read as octal](padded-address-read-as-octal.md) | fixed |
| [Addresses of long-gone relays crowded out the live one](dead-addresses-delay-redial.md) | fixed |
| [Large frames came too late on a long path with a short queue](large-frames-late-on-long-path.md) | fixed |
| [Loss that came in short runs throttled the link to a server](brief-losses-throttle-a-server.md) | fixed |
| [No hold crossed a round trip of 1.1 s](long-path-never-shakes-hands.md) | fixed |
| [No node learnt a relay's long address](long-address-is-never-learnt.md) | fixed |
| [On a round trip of over 300 ms, a robot could never link](long-path-never-links.md) | fixed |
| [Only one address of a name was ever used](one-name-for-all-relays.md) | fixed |
| [Parts stand robots that bursts would have driven](narrowed-window-outlasts-fault.md) | fixed |
| [Relays that share one `address` never dial each other](relays-share-one-address.md) | fixed |
| [Robots jam a slow radio with their own frames](radio-dip-jams-fleet.md) | fixed |
| [Robots stayed with the old relay after its replacement took its host name](replacement-under-same-name.md) | fixed |
| [The bridge could not start if `CYCLONEDDS_URI` chose an interface](cyclone-config-stops-bridge.md) | fixed |
| [With no descriptor free, a robot with `interfaces` sent nothing](no-free-descriptor-silences-radios.md) | fixed |

## Orders

| note | status |
| --- | --- |
| [A freeze that had ended holds a robot that was killed](ended-freeze-holds-restarted-robot.md) | open |
| [A lone relay behind a router waited for itself](keyrings-outer-address-fails-orders.md) | open |
| [A removed site with no list of sites passes for its namesake](listless-site-passes-for-namesake.md) | open |
| [A robot that was blocked beside a held area is held as it leaves](leaving-robot-is-held-for-good.md) | open |
| [A robot with a very slow localiser is held as it turns back](slower-localisers-return-is-held.md) | open |
| [A site stood when a DNS name had two addresses for each relay](two-addresses-for-each-relay-stand-site.md) | open |
| [A site that gains a relay beside a dead one, with its pool off, stands](relay-added-beside-dead-one-stands.md) | open |
| [A site that missed a hold got it only from a watcher with a key](cut-off-site-needs-a-watcher.md) | open |
| [A site that never left its region can get a joining hold](needless-joining-holds.md) | open |
| [An order exits with 5 though it reached a site that began anew](reached-namesake-fails-order.md) | open |
| [Relays that were restored from before a third joined steered through its hold](restore-from-before-third-relay-steers.md) | open |
| [The hold of an earlier release's key for one site reached every site](old-site-keys-hold-reaches-region.md) | open |
| [The watcher carried a revoked key's hold once its owner had a new key](watcher-carries-replaced-keys-hold.md) | open |
| [Two short slips end a VDA 5050 order](two-short-slips-fail-order.md) | open |
| [A ROS base that was restarted at once still got full speed, now and then](restarted-base-gets-full-speed-again.md) | fixed |
| [A ROS pin that a new config had ended came back](ended-pin-returns-over-config.md) | fixed |
| [A ROS robot's waits were called a local stop](missing-stop-node-is-called-a-local-stop.md) | fixed |
| [A `cancelOrder` with a used id was dropped in silence](cancel-with-used-id-reads-finished.md) | fixed |
| [A `clear` freed a faulty robot long after its command had ended](interrupted-clear-stays-in-force.md) | fixed |
| [A bare handshake passed for catching up](handshake-passes-for-catching-up.md) | fixed |
| [A base that subscribed again at once got full speed](restarted-base-gets-full-speed.md) | fixed |
| [A broker's silent first address hid its second](dead-broker-address-hides-the-next.md) | fixed |
| [A cancel that carried the task's instruction was ignored](cancel-with-instruction-ignored.md) | fixed |
| [A cancelled order's limit kept slowing the robot's own task](cancelled-edge-limit-slows-own-task.md) | fixed |
| [A cancelled task drove the robot again after a restart](cancelled-task-drives-after-restart.md) | fixed |
| [A centimetre of noise ended an edge's speed limit early](jitter-ends-edge-limit-early.md) | fixed |
| [A clean exit while the broker stalled read as a death](clean-exit-reads-broken.md) | fixed |
| [A clear freed a fault that began after the command](clear-frees-a-later-fault.md) | fixed |
| [A clear that was for no robot entered the history](refused-clear-enters-history.md) | fixed |
| [A clock that was ahead hid an outage](clock-ahead-hides-outage.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [A delayed ROS instruction or task replaced a fleet manager's later order](delayed-instruction-replaces-fleet-order.md) | fixed |
| [A delayed task dropped a later one that was queued](older-task-drops-later-queued-task.md) | fixed |
| [A delayed task ended a park that was given again after it](second-park-keeps-tasks-id.md) | fixed |
| [A delayed task replaced a later one whose clock was behind](older-task-replaces-slow-clocks-task.md) | fixed |
| [A disk that hung gave no finding](hung-disk-gives-no-finding.md) | fixed |
| [A dispatcher's repeats ended a park after a restart](repeated-route-ends-park-after-restart.md) | fixed |
| [A far area held a robot of 0.4.0 only if that started at the origin](old-robot-at-origin-held-by-far-area.md) | fixed |
| [A fleet manager's order drove through a node's repeated parks](fleet-order-drives-through-repeated-park.md) | fixed |
| [A forked child delays the news of a robot's death](forked-child-delays-last-will.md) | fixed |
| [A full book did not fit at a new site](full-book-does-not-fit-as-copies.md) | fixed |
| [A held robot drove along an area's edge](held-robot-drives-on-an-areas-edge.md) | fixed |
| [A hold did not keep the robot still across a restart](latched-hold-late-after-restart.md) | fixed |
| [A hold for `leeds/robot-1` held nobody](name-with-site-holds-nobody.md) | fixed |
| [A hold from a node that started during a pause was lost](hold-of-node-born-in-pause-is-lost.md) | fixed |
| [A hold that a node sent as it woke was lost](hold-of-waking-node-is-lost.md) | fixed |
| [A hold that was latched in an outage or a pause never arrived](outage-loses-latched-hold-for-good.md) | fixed |
| [A hold that was lifted during a pause stood for good](lost-false-leaves-hold-for-good.md) | fixed |
| [A hold that was sent just after DDS restarted was lost](hold-lost-as-dds-restarts.md) | fixed |
| [A hold took seconds on an overloaded relay](overload-delays-hold.md) | fixed |
| [A hold waited for ten syncs, so a crash a second later lifted it](hold-waits-many-syncs.md) | fixed |
| [A kill could lift another computer's hold or limit](kill-lifts-other-computers-hold.md) | fixed |
| [A large book of orders could not cross a thin line](many-orders-block-a-hold.md) | fixed |
| [A large book of orders never came back over a thin line](large-book-handed-back-in-one-burst.md) | fixed |
| [A late camera took a robot too far into a held area](late-camera-overruns-area-margin.md) | fixed |
| [A late word or a slow ping skewed what the bridge knew of a computer's clock](slow-word-skews-computers-lead.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [A later backup undid a pin that was set after a restore](later-backup-undoes-new-pin.md) | fixed |
| [A lease on the robot's computer hid a lost true](local-lease-hides-lost-true.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [A leased stop node that does not latch stays missed after a pause](volatile-lease-never-counts-again.md) | fixed |
| [A lift missed a robot that had moved, or a site that was renamed](forced-lift-misses-moved-robot.md) | fixed |
| [A lift was said to be refused, but ended the hold](refused-lift-ends-hold.md) | fixed |
| [A limit or hold was lost just as its publisher was found, or left](restraint-dropped-at-match-or-exit.md) | fixed |
| [A limit that was sent while the bridge restarted was lost](limit-sent-during-restart-is-lost.md) | fixed |
| [A list of robots that ended in a comma refused the hold](trailing-comma-refuses-hold.md) | fixed |
| [A localiser that said it was lost freed a robot from an area's hold](null-pose-frees-area-hold.md) | fixed |
| [A log that was restored onto a new disk brought back an old pin](restored-log-brings-back-old-pin.md) | fixed |
| [A log's group could not copy it after an order](group-cannot-copy-log-after-order.md) | fixed |
| [A long `orderId` gave all its tasks one name](long-order-id-names-tasks-alike.md) | fixed |
| [A lost position was logged as the fleet manager's limit](lost-position-blames-fleet-manager.md) | fixed |
| [A model order stranded a site that lacked the version](model-order-strands-a-site.md) | fixed |
| [A model pin that was too long was refused only after it had been taken](refused-pin-unpins-at-restart.md) | fixed |
| [A newcomer that took a removed site's name got no joining hold](newcomer-under-removed-name-is-not-held.md) | fixed |
| [A node on the robot was taken for another computer's](own-node-taken-for-another-computers.md) | fixed |
| [A node that alternated two releases undid a later stop](alternating-releases.md) | fixed |
| [A node's actions took the robot any distance past the end of its base](actions-add-up-past-the-base.md) | fixed |
| [A park was taken for a repeat, and a repeat for news](park-ignored-as-repeat.md) | fixed |
| [A pause among 256 restraints could never be lifted](pause-among-many-orders-never-lifts.md) | fixed |
| [A pause of the robot's program counted as driving](pause-counts-as-driving.md) | fixed |
| [A pause read `FINISHED` before it was saved, so a crash lifted it](finished-pause-is-lost-in-crash.md) | fixed |
| [A pause was lost while the robot was away from its broker](broker-drops-pause-at-qos-0.md) | partly fixed |
| [A pick that was done just before `cancelOrder` read `FAILED`](finished-pick-reads-failed.md) | fixed |
| [A plain command from another computer sometimes lifted nothing](remote-command-passed-over.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [A position that was found again traversed a node, and the pick ran 1.6 m from it](correction-picks-far-from-node.md) | fixed |
| [A queued ROS task was taken with an old `replaces`](queued-task-ignores-old-replaces.md) | fixed |
| [A radio with a queue for each flow can hide a stop node's wait](quick-pings-hide-queue.md) | fixed |
| [A reason that was not UTF-8 made `restraints()` raise on every Python robot](latin-1-reason-breaks-restraints.md) | fixed |
| [A refusal said that the other tasks went on, though all were dropped](refusal-says-tasks-go-on-but-parks.md) | fixed |
| [A relay steered a robot of 0.4.0 at five times its limit](old-robot-steered-over-limit.md) | fixed |
| [A relay that moved brought its old site's orders](moved-relay-brings-its-orders.md) | fixed |
| [A relay that slept, or was cut off, steered through a confirmed hold](woken-relay-steers-through-hold.md) | fixed |
| [A relay that waited kept a repeated lift from another site](waiting-relay-blocks-repeated-lift.md) | fixed |
| [A relay that waited to catch up asked for no server](empty-pool-not-wanted-after-restart.md) | fixed |
| [A relay with an empty book steered through a confirmed hold](empty-relay-steers-through-hold.md) | fixed |
| [A release that began to repeat during an outage lifted a later stop](running-release-lifts-stop-after-outage.md) | fixed |
| [A release that lifted a hold was reported only as refused](refused-release-lifts-a-hold.md) | fixed |
| [A release that the radio delayed lifted a later stop](delayed-release-undoes-later-stop.md) | fixed |
| [A release that was left running lifted a stop after DDS restarted](release-outlives-new-readers.md) | fixed |
| [A release that was left running undid a later stop](repeated-release-undoes-stop.md) | fixed |
| [A remade log folder forgot the speed limit](remade-folder-forgets-limit.md) | fixed |
| [A remote listener and a stalled radio froze the bridge](stalled-radio-freezes-bridge.md) | fixed |
| [A remote stop node could hide a radio's queue, or be missed for its clock](wrong-clock-hides-stop-nodes-queue.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [A repeated lift left a second, bare entry](repeated-lift-garbles-history.md) | fixed |
| [A repeated stop by hand passed for a dead stop node's successor](hand-stop-waives-dead-scanner.md) | fixed |
| [A replacement with `"after": null` was refused, and the old task drove on](null-after-drives-on.md) | fixed |
| [A restart ended the pin of `set_model`](pin-ends-with-process.md) | fixed |
| [A restart freed a robot on a keeper from an area's hold](reckoned-pose-escapes-area.md) | fixed |
| [A restart freed a robot that was held with a frozen position](restart-frees-stuck-robot.md) | partly fixed |
| [A restart lifted a hold in C++ and Python](restart-lifts-library-hold.md) | fixed |
| [A restart of the base's driver freed a ROS robot from an area's hold](odometry-reset-escapes-area.md) | fixed |
| [A restarted base got a jump if odometry had a node of its own](restarted-base-with-separate-odometry.md) | fixed |
| [A restored backup made the limit zero](restore-zeroes-limit.md) | fixed |
| [A restored relay obeyed a revoked operator](revoked-key-lifts-hold-after-restore.md) | fixed |
| [A restraint that was lifted under 0.3.0 came back at the next upgrade](lift-under-0.3.0-undone.md) | fixed |
| [A retired relay that returned let another steer through a hold](returned-retiree-frees-cut-off-relay.md) | fixed |
| [A robot that had been at three sites ignored the next one's limit](travelled-robot-ignores-sites-limit.md) | fixed |
| [A robot that moved ignored its new site's limit](moved-robot-ignores-sites-limit.md) | fixed |
| [A robot that often parked never got a turn](parking-loses-place.md) | fixed |
| [A robot that only passed a held area stayed held](passing-robot-is-held-outside-area.md) | fixed |
| [A robot that started 0.1 m outside a held area drove, unless it had saved the order](new-robot-near-area-is-not-kept.md) | fixed |
| [A robot that was moved during a pause picked away from its node](paused-robot-picks-away-from-node.md) | fixed |
| [A robot that was parked at the end of its base drove off at the next update](update-drives-parked-robot.md) | fixed |
| [A robot whose program changed directory saved no orders](chdir-loses-robots-orders.md) | fixed |
| [A robot whose task changed often took three times its share](changing-task-takes-extra-share.md) | fixed |
| [A robot with no relay told the fleet manager that all was well](no-relay-shows-no-error.md) | fixed |
| [A robot's old copy vouched for a restored relay](stale-copy-vouches-for-stale-relay.md) | fixed |
| [A short pause halted the robot for good, if its stop node relied on a lease](pause-strands-leased-stop.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [A site that did not answer was said to lack an order](unreached-site-said-to-lack-order.md) | fixed |
| [A site that missed a region's hold, or joined later, drove on, and status was well](cut-off-site-never-gets-hold.md) | fixed |
| [A site that moved in under a resident's name got no joining hold](renamed-namesake-is-not-held.md) | fixed |
| [A site that returned to a region held no robot](returning-site-joins-with-no-hold.md) | fixed |
| [A site that went from two relays to one confirmed no more orders](last-relay-never-forgets-its-peer.md) | fixed |
| [A site whose keyring began as a copy got no joining hold](split-site-is-not-held.md) | fixed |
| [A site whose relays were of b9fe3438 joined a region with no hold](old-relay-ignores-joining-hold.md) | kept on purpose |
| [A slip of one second failed a VDA 5050 order](short-slip-fails-order.md) | fixed |
| [A slip's recovery counted twice, and a slow localiser made a robot save each second](slip-recovery-counts-twice.md) | fixed |
| [A slow, leased stop node was taken for a repeater](slow-leased-stop-taken-for-repeater.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [A source that was found again passed for a dead one's successor](rediscovery-waives-dead-source.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [A standing robot with silent odometry read as driving, with no error](standing-robot-reports-driving.md) | fixed |
| [A steered robot's factsheet said `DIFF`](steered-robot-claims-differential.md) | fixed |
| [A stop by `ros2 topic pub --once` could be lost](stop-once-can-be-lost.md) | fixed |
| [A stop by hand that repeated was not saved](repeated-hand-stop-not-saved.md) | fixed |
| [A stop node that repeated under a lease was never missed when it hung](leased-repeater-never-missed.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [A stop node that was respawned at once held the robot for good](respawned-stop-node-ignored.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [A stop source that came back took a dead one's place](waived-source-replaces-dead-one.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [A stop waited for the timeout of a base that reported a command late](stop-ignored-after-late-hand-on.md) | fixed |
| [A task that named an older state ended a later park](stale-replaces-ends-later-park.md) | fixed |
| [A task that the fleet manager cancelled blamed the robot's software](cancel-order-blames-own-software.md) | fixed |
| [A task that the radio delayed ended a later park](delayed-task-ends-later-park.md) | fixed |
| [A task that was put `first` did not count as an order](first-task-is-not-an-order.md) | fixed |
| [A task that was queued after an old park ended a later one](task-after-own-park-ends-later-park.md) | fixed |
| [A task that was sent again ended its own dispatcher's later park](resent-task-ends-own-later-park.md) | fixed |
| [A test of ROS holds failed on a crowded machine](test-of-a-hold-loses-its-publisher.md) | fixed |
| [A vehicle drove past the end of its base](vehicle-drives-past-its-base.md) | fixed |
| [A word that changed during an outage lifted a later order](repeat-after-outage-lifts-later-order.md) | fixed |
| [After 256 commands, a restart brought back the oldest latched instruction](old-instruction-back-after-256-commands.md) | fixed |
| [After a crash, a finished order was taken again](crash-forgets-finished-order.md) | fixed |
| [After a crash, a limit's own publisher could not lift it](lift-ignored-after-crash.md) | fixed |
| [After a crash, a repeated hold could become a stop by hand](hold-becomes-hand-stop-after-crash.md) | fixed |
| [After a misspelt pin, the corrected one was ignored without a word](pin-after-typo-ignored.md) | fixed |
| [After a move or a restore, the saved limit was late or zero](limit-unsaved-after-move.md) | fixed |
| [After a restart, a dropped task came back over a later instruction](restart-older-task-beats-later-order.md) | fixed |
| [After a restart, a park button's first press was ignored](park-ignored-after-restart.md) | fixed |
| [After a restart, a restarted dispatcher's repeat ended a park](restarted-dispatcher-ends-park.md) | fixed |
| [After a restart, an older instruction ended a later park](older-instruction-ends-park-after-restart.md) | fixed |
| [After a restart, another computer's old pin replaced a later one](restart-lets-old-pin-replace-later.md) | fixed |
| [After a short pause, the robot set off on a dead stop node's words](short-pause-hides-dead-stop-node.md) | fixed |
| [After a skipped tick, no stop reached a base that only knows a timeout](stop-ignored-after-skip.md) | fixed |
| [After a start, the robot drove before it had found the node that held it](hold-found-after-robot-drives.md) | fixed |
| [After a step back and a restart, a node's old order ended its own later park](step-and-restart-end-own-nodes-park.md) | fixed |
| [After a step back, the robot's own dispatcher was refused for a minute](step-back-refuses-tasks.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [After an inserted task, an order drove along its slow edge at full speed](slow-edge-driven-fast-after-own-task.md) | fixed |
| [After one short tap, a stop button no longer held the robot](tapped-button-loses-its-later-stop.md) | fixed |
| [After rediscovery, a publisher's older message replaced its last](older-latched-order-wins.md) | fixed |
| [After the wall clock stepped back, a leased stop node's death went unseen](clock-step-hides-dead-stop-node.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [An `insert_task` on arrival left the order's last drive behind](inserted-task-orphans-last-drive.md) | fixed |
| [An earlier boot's sign-off hid a silent robot](old-sign-off-hides-silent-robot.md) | fixed |
| [An exported key won over `--key`, and held the wrong site](exported-key-beats-the-flag.md) | fixed |
| [An instruction that was given again after its task was done was ignored](instruction-again-after-done-is-ignored.md) | fixed |
| [An instruction that was passed over came back, and replaced two later ones](passed-over-instruction-returns.md) | fixed |
| [An old connection's will left a driving robot `CONNECTIONBROKEN`](old-will-overwrites-online.md) | fixed |
| [An old order with no retain flag was driven](unflagged-old-order-drives.md) | fixed |
| [An old second copy hid the later pin](second-copy-hides-saved-pin.md) | fixed |
| [An order from a wrong clock was ignored, however long it was repeated](clock-ahead-first-order-ignored.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [An order or lift that every relay refused looked in effect](refused-order-looks-in-effect.md) | fixed |
| [An order that waited in a queue for over 5 s lifted a later hold or stop](queued-order-counts-as-fresh.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [An order that was latched after a step back, while the bridge was down, was not obeyed](order-after-step-back-ignored.md) | fixed |
| [An update made a robot do its last node's pick again](update-repeats-joining-pick.md) | fixed |
| [An update was refused once a pick had moved the robot by a metre](update-refused-after-action-moved.md) | fixed |
| [An update's pick ran 1.8 m from its node](update-picks-away-from-node.md) | fixed |
| [An upgrade beside a dead relay stopped the fleet](upgrade-beside-dead-relay-strands-site.md) | fixed |
| [At a restart, an old latched message overrode a newer order](stale-latched-order-after-restart.md) | fixed |
| [Behind a bridge, a retained order that the robot never heard was driven](unheard-retained-order-drives.md) | fixed |
| [Behind a bridged broker, retained messages ended a pause and drove a cancelled order](bridged-broker-replays-retained.md) | fixed |
| [Commands that waited shut out a hold](many-callers-shut-out-hold.md) | fixed |
| [Control characters beyond ASCII reached the model](unicode-control-reaches-model.md) | fixed |
| [Ctrl-C hid an order, or was ignored](interrupted-wait-hides-the-order.md) | fixed |
| [DDS could warn through a freed object at exit](dds-warnings-freed-at-exit.md) | fixed |
| [Each new order drove 2 m further on a frozen position](each-new-order-drives-frozen-robot.md) | fixed |
| [Frames that were too large were called a silent camera](large-frame-called-silent-camera.md) | fixed |
| [Hubs on an earlier list of voters steered through a hold](hubs-on-an-old-list-of-voters.md) | fixed, but for a hub that is left running and cut off |
| [Just after a start, `halt()` hid a saved fault](halt-is-none-at-start.md) | fixed |
| [Long-lived nodes' repeated orders were ignored](programs-of-0.3.0-are-ignored.md) | fixed |
| [Moving a stopped robot's log folder lifted its limit and stops](moved-folder-lifts-restraints.md) | fixed |
| [Noise hid a frozen position, and areas never looked for one](jitter-hides-frozen-position.md) | fixed |
| [Noise of over 0.2 m hid a frozen position](great-noise-hides-frozen-position.md) | fixed |
| [Old falses from a radio's queue drove a robot through its stop](queued-falses-drive-through-stop.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [On ROS, a released stop for a lost order came back at each restart](released-loss-returns-at-restart.md) | fixed |
| [On ROS, a task's end was reported before it was saved](cancelled-told-before-it-is-saved.md) | fixed |
| [On ROS, the robot's software could not end an order's task](ros-cannot-end-orders-task.md) | fixed |
| [On a slow edge, a turning robot's sides went three times too fast](edge-limit-ignores-turns.md) | fixed |
| [One `without` could outlast a restart](first-waiver-outlasts-restart.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [One early stamp stalled the robot for a minute and a half](one-early-stamp-stalls-ros.md) | fixed |
| [One far stray, or a jump as a position froze, wiped its count](far-stray-wipes-stuck-count.md) | fixed |
| [One lost false delayed the next true](true-waits-behind-lost-false.md) | fixed |
| [One lost packet let the robot drive for 3 s through a pressed stop](lost-true-of-leased-stop.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [One old message let the next pass as new](second-old-message-ends-pause.md) | fixed |
| [One reason to stand hid the others from a fleet manager and from status](fault-hides-pressed-stop.md) | fixed |
| [One site's dead relay was given as another's](order-blames-other-sites-address.md) | fixed |
| [One site's key answered for the region](site-keys-repeat-says-every-site.md) | fixed |
| [One stop node's respawn stood in for another that had died](respawn-stands-in-for-dead-scanner.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [One waiver could forget a stop source for good](one-waiver-forgets-stop-source.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [Python's `Operator` lost its key when the program changed directory](operator-cannot-hold-after-chdir.md) | fixed |
| [Queued tasks braked, and often stopped, at each waypoint](route-stops-at-waypoints.md) | fixed |
| [Relays forgot each other until the first order](wait-passes-over-forgotten-relay.md) | fixed |
| [Relays were counted by their addresses](shared-name-frees-wiped-relay.md) | fixed |
| [Restarted relays forgot a silent robot](restart-forgets-silent-robots.md) | fixed |
| [Restoring the log's folder lifted a later hold or park on ROS](restored-note-lifts-later-hold.md) | fixed |
| [Results and refusals were cleared before any state had them](action-before-order-never-reported.md) | fixed |
| [Retiring a relay stood a site whose server listed the relays by one DNS name](stale-dns-address-stands-site.md) | fixed |
| [Some refused replacements left the robot on its old task](refused-replacement-drives-on.md) | fixed |
| [Status did not give the id of another cluster's model order](foreign-model-order-is-not-shown.md) | fixed |
| [The README's robot drove through an area's hold after a restart](readme-robot-drives-through-hold.md) | fixed |
| [The ROS tests allowed five times the default lag](ros-tests-eased-lag.md) | fixed |
| [The battery's state never lapsed, and was all or nothing](dead-battery-node-reads-charging.md) | fixed |
| [The bridge did not start on a Cyclone that was linked as Ubuntu links it](bridge-needs-cyclones-linking.md) | fixed |
| [The bridge warned that a lift which it had obeyed was a repeat](obeyed-ros-lift-is-called-a-repeat.md) | fixed |
| [The ends of a long route were lost when it was dropped](task-ends-lost-in-a-burst.md) | fixed |
| [The first node's heading and deviation were passed over](first-node-heading-is-ignored.md) | fixed |
| [The history called an order lifted while a site still had it](history-calls-standing-order-lifted.md) | fixed |
| [The upgrade's checklist left a site with a dead relay standing](retired-name-fails-at-upgrade.md) | fixed |
| [The watcher carried a revoked key's hold](watcher-carries-revoked-keys-hold.md) | fixed |
| [The watcher freed a new site that lacked an older release's hold](watcher-frees-new-site-under-old-hold.md) | fixed |
| [The watcher took 3 s for each order](watcher-takes-three-seconds-an-order.md) | fixed |
| [Two sites that returned together held no robot](two-returning-sites-hold-nobody.md) | fixed |
| [Two stray positions around a loss freed a stuck robot](strays-around-a-loss-free-robot.md) | fixed |
| [What a node on another computer latched at its start was ignored](remote-order-latched-at-start-ignored.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [What the relays had not heard of counted as obeying](order-said-to-be-obeyed.md) | fixed |
| [With UTM positions, a robot rested 0.6 m inside a held area](utm-position-overruns-area.md) | fixed |
| [With a frozen position, a robot drove past the end of its base](frozen-position-drives-past-base.md) | fixed |
| [With a newer libmosquitto, a hung TLS broker burnt a core](slow-tls-broker-burns-a-core.md) | fixed |
| [With a restart and a wrong clock, an older instruction ended a later park](restart-forgets-clock-lead.md) | replaced by [ros-orders-by-name.md](../ros-orders-by-name.md) |
| [With a restart in the outage, a repeater's older false lifted a later hold](outage-and-restart-lift-later-hold.md) | fixed |
| [With default discovery, the bridge drove another computer's base](default-discovery-drives-other-robot.md) | fixed |
| [With no horizon, an update drove a parked robot](update-without-horizon-ends-park.md) | fixed |
| [With subnet discovery, a robot drove another's base](known-59-subnet-drives-other-base.md) | fixed |
| [`--area` given twice made one crossed polygon](two-areas-become-one-polygon.md) | fixed |
| [`--robots 'robot-[1,2]'` held neither robot](comma-in-brackets-splits-pattern.md) | fixed |
| [`--wait` and status counted the wrong robots for an area](two-number-state-is-in-every-area.md) | fixed |
| [`--wait` passed over a robot that had just restarted](wait-skips-robot-that-just-restarted.md) | fixed |
| [`clear --area` freed a robot 700 m outside the area](clear-area-frees-robot-outside.md) | fixed |
| [`clear` took a silent or old robot for a sound one, and could take three timeouts](clear-passes-over-silent-robot.md) | fixed |
| [`hold --all --wait` exited with 0 while a site that was newer than the key drove](hold-all-skips-site-newer-than-key.md) | fixed |
| [`leash robot` could not exit while its log hung, and listed a `done` too soon](ros-robot-waits-for-hung-log.md) | fixed |
| [`leash/task_list` and `leash/answer` left out a fleet manager's tasks](ros-task-list-misses-order.md) | fixed |
| [`lift` and `list` believed the first relay to answer](lift-believes-first-cut-off-relay.md) | fixed |
| [`list` denied a confirmed hold](list-denies-a-confirmed-hold.md) | fixed |
| [`repeat --wait` passed a misspelt name](repeat-wait-passes-misspelt-name.md) | fixed |
| [`repeat` took a site that had the order for done](repeat-confirms-order-on-one-disk.md) | fixed |
| [`safetyState` was clear under a pressed stop](safety-state-is-always-clear.md) | fixed |

## Pacing

| note | status |
| --- | --- |
| [Drawn fleets that recovered too slowly](drawn-fleets-recover-slowly.md) | open |
| [Older reports of robots that starved](old-pacing-faults.md) | open |
| [Robots pinned to a few slots drive a quarter slower than the rest](pinned-robots-lag.md) | open |
| [Robots whose limits the model exceeds cost a small pool a tenth of its metres](unsuited-robots-cost-a-small-pool.md) | open |
| [A first turn ended short of its metre, and the wait doubled](first-metre-miscounted-on-long-plans.md) | partly fixed |
| [A pool that batches stays slow after a slow spell](batching-pool-stays-slow.md) | fixed |
| [A priority of 1e-50 got the key's whole weight](tiny-priority.md) | fixed |
| [A robot whose instruction often changed never got a turn](new-instruction-loses-place.md) | fixed |
| [Heavy robots got 0.85 of their share](heavy-robots-short-of-share.md) | fixed |
| [One faster server, added to a short pool, made the fleet drive less far](faster-server-slows-fleet.md) | fixed |
| [One pinned robot took a small pool from every other steering relay](one-pin-starves-other-cell.md) | fixed |
| [One robot at a partitioned relay kept the only slot](one-robot-keeps-last-slot.md) | fixed |
| [One robot whose frames hang the model takes every slot](one-hanging-robot-takes-every-slot.md) | fixed |
| [Robots that could not soon make a metre kept a short pool](slow-limit-holds-the-pool.md) | fixed |
| [Robots that only turn, and slowly, keep a short pool from the others](slow-turners-hog-the-pool.md) | fixed |
| [The last robot's first turn comes later than it did](last-first-turn-comes-late.md) | fixed |
| [With plans shorter than the expiry, a robot stopped after every plan](plan-shorter-than-expiry.md) | fixed |
| [With two steering relays, robots took turns while most slots idled](split-site-lends-by-weight.md) | fixed |

## Radio

| note | status |
| --- | --- |
| [Cards that always state 6 Mbit/s filled an empty cell](stuck-wifi-rate-fills-empty-cell.md) | open |
| [A fleet stands for 7 to 14 s after a spell of heavy loss](loss-taken-for-a-jam.md) | fixed |
| [A lone robot was called short of air](lone-robot-is-short-of-air.md) | fixed |
| [A passing delay left a cell's limit low for seconds](passing-delay-keeps-cell-narrow.md) | fixed |
| [A radio that could not send passed for well](mute-radio-passes-for-well.md) | fixed |
| [Handshakes keep a swamped cell full](handshakes-swamp-a-cell.md) | fixed |
| [Jitter on a line stopped a site, even beside its own servers](line-jitter-stops-site.md) | fixed |
| [One long round trip kept a robot with a goal image standing](long-round-trip-stalls-goal.md) | fixed |
| [Robots crawl on a shared radio that is over half full](crowded-radio-slows-robots.md) | fixed |
| [With every frame sent, a full cell left one robot driving](every-frame-leaves-one-turn.md) | fixed |

## Relay

| note | status |
| --- | --- |
| [A fleet stood for 7 s after its hold was lifted](lifted-hold-swamps-relay.md) | fixed |
| [A path that grew too long was put down to the model](long-path-blamed-on-model.md) | fixed |
| [A relay aborted when it woke from a pause of over an hour](relay-aborts-after-long-pause.md) | fixed |
| [A relay that shed turns left a radio jammed](shedding-relay-misses-a-jam.md) | fixed |
| [A second relay's robots wait on a small batching server](second-relay-waits-for-a-batching-slot.md) | fixed |
| [A tight circle passed if it was quick enough](quick-tight-circle-is-not-refused.md) | fixed |
| [Few or sparse waypoints hid a tight turn, or a stop](short-noisy-bend-is-not-refused.md) | fixed |
| [Single waypoints decided what a noisy path meant](noisy-wait-is-crept-through.md) | fixed |
| [Useless servers made a short pool ride smoothly](useless-servers-made-the-ride-smooth.md) | fixed |

## Relay choice

| note | status |
| --- | --- |
| [A robot crawls at a relay whose requests reach the servers late](queued-requests-hold-robot.md) | open |
| [A robot stayed with a relay that heard only broken servers](stays-with-broken-servers.md) | open |
| [A takeover is slow on a radio with much jitter](slow-takeover-under-jitter.md) | open |
| [Robots do not return to a relay of 0.4.0 that was slow](slow-old-relay-is-never-retried.md) | open |
| [A fleet that reached only the fifth relay stood for good](poor-reserve-never-gets-servers.md) | fixed |
| [A full link to a server stood the fleet, and moved it back and forth](full-server-link-moves-fleet.md) | fixed |
| [A poorly served relay sent its robots to one that they could not use](poor-relay-traps-robots.md) | fixed |
| [A real fleet faltered three seconds after a failover](falter-after-a-cut.md) | fixed |
| [A robot crawls at a relay that its frames reach late](queued-frames-hold-robot.md) | fixed |
| [A robot stayed with a relay whose path lost most, but not all, of its frames](trickle-of-parts-holds-robot.md) | fixed |
| [A robot that reached only a fifth relay stood for good](stray-robot-at-far-reserve.md) | fixed |
| [A robot's own frames made its relay lose the race](own-frame-loses-the-race.md) | fixed |
| [A slow radio moved its robot to a nearer, worse relay](nearer-relay-wins-race-of-frames.md) | fixed |
| [After a relay's short pause, robots stayed 30 s with one that had no server for them](backoff-beats-no-servers.md) | fixed |
| [After a slow spell, robots stay with a relay that hears far fewer slots](standby-keeps-stale-pace.md) | fixed |
| [After a slow spell, robots stood for 32 s at a relay whose servers were too late](slow-spell-strands-at-poorly-served-relay.md) | fixed |
| [Random loss on a robot's radio moves it now and then](lossy-radio-moves-robots.md) | fixed |
| [Robots never found the third relay, which had the pool](third-relay-has-the-servers.md) | fixed |
| [Robots stay with a relay whose path loses every frame](relay-that-loses-frames-is-kept.md) | fixed |
| [Robots stayed with a poorly served relay if the standby was a little further from them](slightly-further-standby-is-never-taken.md) | fixed |
| [Robots stayed with a relay whose path to the servers was slow or lossy](slow-path-to-servers.md) | fixed |
| [Three old faults of relays and links that no longer show](old-placement-faults.md) | fixed |
| [With distant servers, a restarted standby took the fleet](returning-relay-takes-fleet.md) | fixed |

## Ros

| note | status |
| --- | --- |
| [`leash robot` exited with 0 though its last records were not saved](unsaved-exit-says-success.md) | fixed |

## Sites

| note | status |
| --- | --- |
| [A relay that lies passes its site's cap](lying-relay-passes-its-cap.md) | open |
| [A canary server never reached the seventh site](seventh-site-never-gets-version.md) | fixed |
| [A capped site kept an untimed slot of a pin, and its robot stood](capped-site-sticks-on-untimed-pin.md) | fixed |
| [A region's status called an unseen site well, and blamed the wrong things](region-status-misleads.md) | fixed |
| [A scaler was told to remove the only pool that took goal images](pool-that-drives-all-is-not-wanted.md) | fixed |
| [A site at its cap kept a replica whose inputs its robots lacked](capped-site-keeps-replica-without-its-inputs.md) | fixed |
| [A site at its cap kept a replica whose plans were wrong](capped-site-keeps-wrong-replica.md) | fixed |
| [A site borrowed slots of a version that its robots could not use](site-borrows-useless-version.md) | fixed |
| [A site whose calls all failed took four times its plan](failing-site-takes-the-others-slots.md) | fixed |
| [A site's relays never met, and the region's status did not say so](site-relays-never-meet.md) | fixed |
| [A small site stayed on one far slot, while smaller sites kept two](small-site-keeps-one-slot.md) | fixed, but for a site with one near and one far slot |
| [A split site kept twice its cap](split-site-passes-its-cap.md) | fixed |
| [An empty pool was not wanted while the only server failed every frame](empty-pool-not-wanted-beside-wrong-server.md) | fixed |
| [More pins than slots kept a site over its cap](two-pins-keep-site-over-its-cap.md) | fixed |
| [One rejected robot's fallback took a capped site's only slot](failing-robots-fallback-takes-the-capped-slot.md) | fixed |
| [Revoking a shared key did less or more than it said](shared-key-revoked-in-part.md) | fixed |
| [Robots whose pin failed stood beside an idle fallback](shared-fallback-is-never-borrowed.md) | fixed |
| [Servers that drove nobody hid the need for replicas](dead-server-takes-share-of-slots-wanted.md) | fixed |
| [Slots that drove nobody used up a site's cap and its reserve](capped-site-keeps-useless-slot.md) | fixed |

## Status

| note | status |
| --- | --- |
| [Status misses a full radio cell if robots name no cell](unnamed-full-cell-is-missed.md) | open |
| [A clean exit that no relay heard was called a death](farewell-unheard.md) | fixed |
| [A dead shared replica removed a site's fault from the region's verdict](shared-loss-hides-sites-fault.md) | fixed |
| [A dead site ranked below a site with one dead robot](dead-site-not-ranked-worst.md) | fixed |
| [A driving robot behind an unseen relay was called silent](unseen-relays-robot-called-dead.md) | fixed |
| [A failover reset a local stop's age](failover-resets-stop-age.md) | fixed |
| [A fault became a warning when a halted robot died](death-of-halted-robot-ends-fault.md) | fixed |
| [A fault seemed to speed the fleet up](pace-before-counts-holds.md) | fixed |
| [A fault's cost could be twice the truth](fault-cost-error.md) | fixed |
| [A hub that came back hid a dead robot, or reported one that had signed off](hubs-file-decides-robots-fate.md) | fixed, but for a false alarm after further restarts |
| [A longer route was called a thin line](longer-route-called-thin-line.md) | fixed |
| [A lost robot was shown where it had been, or at the origin, and the page could not find it](lost-position-is-given-as-fresh.md) | fixed |
| [A lost second radio was a fault](radio-down-called-a-fault.md) | fixed |
| [A model that failed every call, or hung while idle, counted as well](ready-while-failing.md) | fixed |
| [A moved log was called a full disk](moved-log-called-full-disk.md) | fixed |
| [A parked robot stayed creeping](parked-robot-creeps.md) | fixed |
| [A parked robot that could not drive was named nowhere](parked-robot-with-dead-base-is-well.md) | fixed |
| [A parked robot's disk filled unseen](parked-robot-hides-full-disk.md) | fixed |
| [A pause cut exit() short](pause-cuts-exit-short.md) | fixed |
| [A pool that scaled to nothing raised two critical alerts](pool-scaled-to-zero-pages.md) | fixed |
| [A relay that steered nobody was ready](relay-that-steers-nobody-is-ready.md) | fixed |
| [A relay that was cut off while a server drained missed it for an hour](cut-off-relay-misses-drained-server.md) | fixed |
| [A relay that woke from a freeze showed standing robots as driving](woken-relay-calls-standing-robots-driving.md) | fixed |
| [A relay's restart made clean exits pass for a crash loop](relay-restart-turns-clean-exits-into-crashes.md) | fixed |
| [A relay's restart made the watcher forget dead nodes](watcher-forgets-the-dead.md) | fixed |
| [A replica that died just after a drain stayed lost when it was replaced](drain-before-death-keeps-loss.md) | fixed |
| [A replica that drained while one site was away was called lost](replica-drained-in-outage-called-lost.md) | fixed |
| [A robot in a crash loop was well](crash-loop-is-well.md) | fixed |
| [A robot on its fallback hid its low disk](one-trouble-hides-another.md) | fixed |
| [A robot that came back to a relay brought old telemetry](stale-after-return.md) | fixed |
| [A robot that crashed at every task was green](crash-loop-between-tasks-is-green.md) | fixed |
| [A robot that crashed every few minutes was green](slow-crash-loop-is-green.md) | fixed |
| [A robot that drove in circles was still called halted](circling-robot-stays-halted.md) | fixed |
| [A robot that signed off during a halt stayed a warning](signed-off-robot-halted.md) | fixed |
| [A robot whose base blocked was driving under a green verdict](blocked-send-is-driving.md) | fixed |
| [A robot with jammed wheels raised no alert](jammed-robot-no-alert.md) | fixed |
| [A robot with no plans was well for a minute, and never had a cause](no-plans-no-cause.md) | fixed |
| [A robot's last 30 s held 3 s](timeline-holds-3-s.md) | fixed |
| [A rollout hid lost replicas](rollout-hides-lost-replicas.md) | fixed |
| [A second failure silenced the alert for the first](same-failure-twice-silences-alert.md) | fixed |
| [A server that drained while a relay was paused was called dead](drain-during-pause-is-a-death.md) | fixed |
| [A server that went back to 0.3.0 counted as drained for good](rolled-back-server-stays-drained.md) | fixed |
| [A server whose every plan was late was ready](useless-server-is-ready.md) | fixed |
| [A server whose requests were lost was never blamed](lost-requests-never-blamed.md) | fixed |
| [A shared pool vanished when all of its servers died](dead-pool-vanishes.md) | fixed |
| [A shared server at the site hid a cut line](server-on-site-hides-cut-line.md) | fixed |
| [A silent address was given to the wrong site](dead-site-is-only-a-warning.md) | fixed |
| [A silent name server froze a watcher on its last verdict](dns-freezes-watcher.md) | fixed |
| [A silent site's orders left the page](orders-vanish-when-site-is-unseen.md) | fixed |
| [A site looked better for losing its robots](silent-robots-improve-a-site.md) | fixed |
| [A site that had never heard its pool had no finding](cut-line-is-green-after-restart.md) | fixed |
| [A site's critical alert listed other sites' causes](fault-page-names-other-sites-cause.md) | fixed |
| [A site's page did not name its site](site-page-does-not-name-its-site.md) | fixed |
| [A site's page was green while the region called the site a fault](sites-own-page-omits-wrong-site.md) | fixed |
| [A slow spell stayed a fault after the robots parked](mended-model-stays-a-fault.md) | fixed |
| [A tapped robot was covered by its own panel](panel-covers-tapped-robot.md) | fixed |
| [A watcher never asked a relay at its new address](watcher-loses-moved-relay.md) | fixed |
| [After a relay's outage, driving robots were called unheard](relay-remembers-returned-robots.md) | fixed |
| [An ample pool was called short after a slow spell](ample-pool-called-short.md) | fixed |
| [An exception in a status page would end the relay](exception-in-status-ends-relay.md) | fixed |
| [An operator's hold was called a hold in traffic](order-is-called-traffic.md) | fixed |
| [An order's count left out a silent robot](order-count-omits-silent-robot.md) | fixed |
| [An order's count was green for robots that did not obey it, or were not counted](orders-count-what-they-do-not-know.md) | fixed |
| [Busy relays of 0.4.0 were said to want no slots](old-relays-want-no-slots.md) | fixed |
| [Counts by version lost the first seconds of each boot](versions-lose-first-seconds.md) | partly fixed |
| [Every robot stood, and the verdict was well](stands-while-well.md) | fixed |
| [Given one name for all relays, status took only the first to answer](status-sees-one-relay-of-a-name.md) | fixed |
| [Holds were counted as local stops](holds-counted-as-local-stops.md) | fixed |
| [Late commands never reached status or the alert](late-commands-uncounted.md) | fixed |
| [On a swamped cell, status called sound servers too slow](swamped-cell-blames-servers.md) | fixed |
| [One dead relay was counted twice](dead-relay-counted-twice.md) | fixed |
| [One key at two relays was missed](doubled-key-on-two-relays-is-missed.md) | fixed |
| [One lost datagram made a server's clean stop a fault](lost-drain-is-a-death.md) | fixed |
| [One relay's link stood for the whole line](one-relays-link-hides-thin-line.md) | fixed |
| [Open timelines blocked the watcher](timelines-block-the-watcher.md) | fixed |
| [Parked robots made a fault a warning](parked-robots-dilute-fault.md) | fixed |
| [Plans of no speed were blamed on a short pool](standing-model-is-blamed-on-pool.md) | fixed |
| [Releasing a local stop gave a false stall](stalled-after-stop.md) | fixed |
| [Robots with a late camera crawled under a green verdict](late-camera-crawl.md) | fixed |
| [Short holds turned a fleet with no plans green](holds-hide-no-plans.md) | fixed |
| [Small false answers of status](status-leads.md) | fixed |
| [Some dropped packets were in no metric](drops-in-no-metric.md) | fixed |
| [Sound servers were blamed beside nodes of 0.4.0](sound-servers-blamed-beside-old-nodes.md) | fixed |
| [Speeds were those of the commands](slow-wheels-count-as-full-speed.md) | fixed |
| [Status forgot a customer's dead robot when its hub restarted](customers-status-forgets-dead-robot.md) | fixed |
| [Status left out a dead relay's robots, and did not say so](dead-relays-robots-left-out-in-silence.md) | fixed |
| [Status misjudged model versions](versions-misjudged.md) | fixed |
| [Status missed 97% of a model's late calls](late-calls-uncounted.md) | fixed |
| [Status said things that it had not measured](status-false-words.md) | fixed |
| [Status through a watcher exited with 5 when no relay answered](status-through-watcher-exit.md) | fixed |
| [Status was green while a member was missing](status-hides-missing-member.md) | fixed |
| [Status was green while robots crawled](crawl-is-green.md) | fixed |
| [Status, the watcher and the archive ran out of descriptors in a large region](region-runs-out-of-descriptors.md) | fixed |
| [The alert for a missed revocation ended when the other relay died](dead-relay-ends-keyring-alert.md) | fixed |
| [The alert for differing keyrings missed a relay with no site](keyring-alert-misses-relay-with-no-site.md) | fixed |
| [The header said false things while a fault began or ended](false-words-in-a-fault.md) | fixed |
| [The missed-ticks alert came back after a lost scrape](missed-ticks-alert-returns.md) | fixed |
| [The page could not list the robots that did not obey](cannot-list-robots-that-do-not-obey.md) | fixed |
| [The pool's line gave a wrong count when one version was short](short-version-wrong-advice.md) | fixed |
| [The time at which calls were given up passed for the model's](given-up-calls-pass-for-latency.md) | fixed |
| [The verdict can stay green when half of the answers are late](half-late-answers-stay-green.md) | fixed |
| [Two relays with one name hid half of the fleet](two-relays-one-name.md) | fixed |
| [Two watchers kept a dead fleet driving](two-watchers-keep-dead-fleet-driving.md) | fixed |
| [With a slowed model, status flapped to well while robots crawled](crawl-flaps-to-well.md) | fixed, with [half-late-answers-stay-green.md](half-late-answers-stay-green.md) |
| [With goal images, a line of 8 Mbit/s was said to carry about none](goal-images-hide-line-rate.md) | fixed |

## Tests

| note | status |
| --- | --- |
| [Tests failed after one stall, or a slow discovery](tests-fail-after-one-stall.md) | fixed |

`tools/journal-index.py` writes this page. Under its title, each note has a line such as
`Area: guard. Status: current.`
