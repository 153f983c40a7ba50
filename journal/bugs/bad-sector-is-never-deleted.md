# A segment with a bad sector was never deleted

Area: logs. Status: open.

**Found by** a model reading the code.

**How it showed.** All later segments then stayed too, until the disk was nearly full.

**Cause.** The robot kept the segment in case the sector could be read, with no end to that hope.

**Tried.** The segment went a day after `keep_days`, once the archive had all that could be read: [the patch](../paths/bad-sector-given-up-by-age.patch), for c67e6b94.
A model that tested it made a card fail for 3 s at a backlog's first upload. Zeros were archived and sound segments deleted, so it was taken back.
Left to try: count the day from the first failed read.

**Test.** `suites/bad-sector-is-never-deleted`.
