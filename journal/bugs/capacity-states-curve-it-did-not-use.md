# An answer stated a curve that it had not used

Area: lab. Status: fixed.

**Found by** a model testing Leash as a new user.

**Showed.** With a curve of 300 ms and latencies of 80 ms, the answer stated 300 and sized the pool for 80.

**Cause.** The latencies replaced the curve's median in silence.

**Fix.** The quicker is scaled to the slower, with a remark. Always following the curve would flatter the pool when the
curve was timed inside the model.

**Test.** `Capacity.GoesByTheSlowerOfACurveAndLatenciesThatDisagree`.
