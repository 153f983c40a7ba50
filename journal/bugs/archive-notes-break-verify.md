# The documented check of a sound archive failed

Area: logs. Status: fixed.

**Found by** a model testing the operator's tools, and a model working a shift as a new user.

**How it showed.** `leash log verify ARCHIVE/*` exited with 2 beside the keyring's notes, beside `lost+found`, and
while a robot's first segment was on its way.

**Cause.** Every argument had to be a log.

**Fix.** Among logs, plain files and `lost+found` are passed over with a word, and a folder that has only
`incoming.part` is sound.

**Test.** `LogAt.AWholeArchiveIsCheckedBesideWhatIsNoLog`.

**Cost.** Nothing measurable.
