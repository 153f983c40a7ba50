# `verify` passed a region's archive without reading it

Area: logs. Status: fixed.

**Found by** a model that followed the guides for two sites. `leash log verify /var/lib/leash-archive/*`, as the manual gives it, said that
`leeds` and `york` had "no records yet", and exited with 0. It would have done so whatever was damaged. `clips` read such folders in the same way.

**Cause.** A folder with no files counted as that of [a robot that has yet to send any](empty-archive-folder-fails-verify.md). A site's folder
holds only folders.

**Fix.** `verify`, `clips` and `export` take a folder that holds only folders to mean the logs within it. Refusing such a folder was simpler, but
one command should serve both kinds of archive.

**Test.** `test_verify_finds_damage_in_a_regions_archive`.

## Reading nothing still passed

That fix mended the case and not the rule. `verify` still exited with 0 for an empty folder, such as the mount point of an archive's missing
disk. It now passes a folder over only if it reads another, and otherwise exits with 2, as `clips` and `export` do.

Two sites may each have a `tug-1`, and `clips` listed both under that name. It now heads such robots' clips with their folders. `--replay` refused a site's
folder, and now opens it out too.

**Tests.** `test_verify_never_passes_an_archive_of_which_it_read_nothing` and `test_clips_of_two_sites_robots_with_one_name_are_told_apart`.
