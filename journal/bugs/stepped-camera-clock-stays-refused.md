# A camera stayed refused after a small step of its clock

Area: cameras. Status: open.

**Found by** a model testing the ROS bridge.

**How it showed.** A camera's clock was 58 ms ahead, and was stepped right. The robot never drove again.

**Cause.** Only a stamp before the last one counted as a step. A step of less than a period gives none.

**Tried.** A gap between stamps that was short by most of the lead counted as a step: [the patch](../paths/short-gap-as-clock-step.patch), for c67e6b94.
A model that tested it sent one prompt frame among late ones. That passed for a step, and plans drove 596 ms after their exposure, so it was taken back.
Left to try: also ask that the frames' arrivals kept their pace.

**Test.** `ros/stepped-camera-clock-stays-refused`.
