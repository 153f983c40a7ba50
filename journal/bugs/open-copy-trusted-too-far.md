# An archive's open copy was trusted further than it went

Area: logs. Status: fixed.

**Found by** a model that had not written the code, with power cuts and restores. No release had these.

| what happened | how it showed | the rule now |
| --- | --- | --- |
| A power cut in the archive left zeros at the end of an `~open` file. | The archive passed over as many bytes of the robot's next part, and answered that it had them. The hole stayed until the seal, and for good if the robot's disk died first. | The archive compares the bytes that it already has. If they differ, it keeps that file under another name, and the robot begins again. |
| A robot exited cleanly, and its last `~open` file was cut later. | `verify` passed, since the manifest knew only the first part. For a retired robot that file was the only copy, and no checksum had confirmed it. | A clean exit seals the segment, so it is confirmed and listed like any other. |
| A robot was restored from the archive's folder, or from a backup older than the `~open` file. | The next boot seemed to follow on directly. So `verify` passed, and readers listed the last commands that the robot could have had, though it drove on. | A next boot closes the last one only if it saw a sealed file, and no open copy goes further. Otherwise the end is not known. |

**Not chosen.** A mark beside each `~open` file would show any cut. But `tar` or `cp -r` of a running archive would then often take the mark after its file, and the backup
would read as lost. A cut before a clean exit only lengthens a time that is already not known, and a running robot sends the bytes again.

**Tests.** `tests/archive/open_segment_test.cpp`, whose test of power cuts had looked only after the seal, and `tests/real/log/test_archive.py`.
