# A clip that an exit cut short was listed as whole

Area: logs. Status: fixed.

**Found by** a model testing the logs. The clip ended 2 s after its mark, and the list did not say so.

**Cause.** A whole file was taken for a whole clip.

**Fix.** The list compares a clip's last frame with its last incident, across files. That needs no new field, so it also serves stored clips, and a clip that lacks a file.

**Test.** `Folders.TheListSaysWhichClipsEndEarlyOrLackAFile`.
