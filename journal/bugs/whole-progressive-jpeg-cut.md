# A whole progressive JPEG was cut, and then refused as cut

Area: cameras. Status: fixed.

**Found by** a model testing the clients and connectors.

**How it showed.** A gradient as a goal image gave no plans.

**Cause.** Eight equal bytes at the end of the last scan were always taken for padding.

**Fix.** A run of up to 64 KiB that the end marker follows is kept. The decoder takes it for padding if the picture
needs none of it, and for data if it needs exactly all.

**Test.** `Images.AProgressiveJpegThatEndsInARunOfItsOwnIsWhole`.

**Cost.** Such a picture is decoded three times.
