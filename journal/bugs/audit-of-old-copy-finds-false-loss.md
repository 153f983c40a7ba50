# An old copy beside a pruned log broke P5

Area: logs. Status: fixed.

**Found by** a model testing the logs. Each folder verified, and their audit said that segments were missing.

**Cause.** Joining the folders forgot where each began and ended. It also heeded only the first folder's mark.

**Fix.** Each folder is surveyed by itself too. A gap that no folder spans is not known. Every folder's mark and manifest count.

**Test.** `Folders.WhatWasPrunedSinceACopyIsNotKnownAndWhatAFolderLacksIsLost`.
