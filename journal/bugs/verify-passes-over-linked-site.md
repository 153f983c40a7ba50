# Readers passed over a linked site, and refused a packaged archive

Area: logs. Status: fixed.

**Found by** a model testing the operator's tools. `verify` exited with 0 for an archive whose damaged site was a link. `verify`, `clips` and `export` refused an archive that held its keyring's notes (packaged-archive-cannot-be-read-whole).

**Cause.** The commands and the audit each had a search of their own. That of the commands went only into a folder that looked like an empty log.

**Fix.** `log::find_logs` serves all. It follows links, goes into every folder, and puts each path into one of five lists. `cli::Outcome` makes each exit status.

**Test.** `Folders.AnArchiveIsReadThroughLinksAndBesideItsNotes`.
