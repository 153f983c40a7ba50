# A robot never sent a clip again

Area: logs. Status: fixed.

**Found by** a model testing the log and its tools.

**How it showed.** An archive that lost its disk got every segment back, and no clip. An archive that had a tenth of a
clip said that it had the clip.

**Cause.** The robot took a clip that was once sent to be there for good, and the archive went by the name alone.

**Fix.** Clips are checked whenever segments are: all by size, and one by checksum. The archive keeps a second,
different copy beside the first, since either may be the damaged one, and readers take frames from both. A clip that
could not be read is tried again at each check.

**Test.** `Clips.AreSentAgainIfTheArchiveHasLostOrDamagedThem`.

**Cost.** Both ends read one clip with each new segment.
