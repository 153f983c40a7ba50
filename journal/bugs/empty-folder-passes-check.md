# An empty `folder` passed `--check`

Area: logs. Status: fixed.

**Found by** a model that tried configs as people type them.

**How it showed.** `folder = ""` gave "archive in , listening on", and a robot's check passed too.

**Cause.** An empty path means none, and a key that is required was only asked to be there.

**Fix.** Both are refused, with their line.

**Test.** `test_a_folder_for_logs_needs_a_name`.
