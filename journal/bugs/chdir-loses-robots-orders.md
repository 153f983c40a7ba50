# A robot whose program changed directory saved no orders

Area: orders. Status: fixed.

**Found by** a model testing as a new user.

**How it showed.** After `os.chdir`, a hold was not saved. The relay was restored and the robot restarted, and it drove 3.7 m.

**Cause.** A config's paths stayed relative, and only some of their users made them absolute.

**Fix.** `Table::path` gives an absolute path.

**Test.** `Document.ReadsAFileAsPeopleSaveIt`.
