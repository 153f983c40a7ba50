# A whole frame that looks torn is refused while the scene stands still

**Found by** a model testing the clients and connectors. A rendered camera's frame shared its end with an earlier one by
chance. The robot halted, so the picture never changed. **This is still open.**

**Cause.** The frames that one is held against are the last eight that were taken.

**Fix.** None. Letting refused frames push the old ones out mended it, but then a torn frame that a camera handed over
nine times drove at a hidden obstacle, so that was undone. Byte for byte, the two cases look alike. Left to try: seek
the shared end, at any bit offset, in other earlier frames, which would show it to be part of the scene.

**Test.** `Images.ATornFrameIsRefusedHoweverOftenItComes` holds the safe side.

**Cost.** A camera with no noise can halt a robot until the scene changes.
