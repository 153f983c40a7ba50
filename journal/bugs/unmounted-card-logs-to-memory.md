# A robot or an archive wrote on under a bare mount point

Area: logs. Status: fixed.

**Found by** a model testing the log and its tools.

**How it showed.** A robot whose card was unmounted drove 2 m with its log in memory. An archive whose volume was
unmounted confirmed segments that the volume never got.

**Cause.** A folder that had gone was made again by its path, and only the start checked where that path led.

**Fix.** `io::Volume` remembers where the folder's file system was mounted. A folder is made again only while something
is mounted there, and another device must pass the start's check. That check alone would not do: on a root disk the
files are durable, but hidden once the volume is back. The spare folder of restraints follows the same rule.

**Test.** `test_a_robot_stands_while_its_card_is_unmounted`,
`test_an_archive_confirms_nothing_while_its_volume_is_unmounted`.
