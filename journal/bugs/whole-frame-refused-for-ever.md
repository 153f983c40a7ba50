# A whole frame that looked torn was refused while the scene stood still

**Found by** a model testing the clients and connectors. A rendered camera's frame shared its end with an earlier one by
chance. The robot halted, so the picture never changed.

**Cause.** The last eight frames were the last eight taken.

**Fix.** Refused frames count too. A frame that is the same as one that was taken is taken again.

**Test.** `Images.AChanceLikenessToAnEarlierFrameEndsButATailThatStaysStaleDoesNot`.

**Cost.** A torn frame that comes nine times, byte for byte, is left to the server's count.
