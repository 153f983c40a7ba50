# A folder with no segment left passed the audit, and blocked exports

Area: logs. Status: fixed.

**Found by** a model testing the logs. The audit of an archive exited with 0 when one robot had lost every segment. The same folder made `clips` and `export` give nothing for any robot (one-emptied-folder-blocks-all-exports).

**Cause.** Only a folder with a segment counted as a log.

**Fix.** A manifest, a mark or a clip also shows a log. Every reader reports `find_total_loss`, and goes on to the next folder.

**Test.** `Folders.OneThatLostAllItsSegmentsIsALossAndCostsTheOthersNothing`.
