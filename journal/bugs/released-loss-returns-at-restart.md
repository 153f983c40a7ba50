# On ROS, a released stop for a lost order came back at each restart

Area: orders. Status: fixed.

**Found by** a model reading the code.

**How it showed.** A node sent one unlatched limit before the bridge first started. Every later start needed a person. And the console said
"released" for a `stop` or `fault` that lifted nothing.

**Cause.** The bridge saved the number of the last message that it had heard, but not of the last that a person had excused.

**Fix.** It saves that too. A later message is still missed. A silent best-effort publisher tells no number, and may have spoken during
the restart, so its doubt is a new one. A release that lifts nothing has an outcome of its own.

**Test.** `LossTest.AReleaseOutlastsRestartsButCoversNoLaterMessage`.
