# Past frames never grew too old

Area: logs. Status: fixed.

**Found by** a model testing servers and models. After a pause of the camera, plans rested on images 20 s old.

**Cause.** The history had a least spacing, and no greatest.

**Fix.** It starts anew after a gap of twice its spacing, or twice the camera's recent gaps, kept between 250 ms and 1
s.

**Test.** `PastImages.StartsAnewAfterTheCameraPaused` and `KeepsThoseOfASlowCamera`.

**Cost.** None.
