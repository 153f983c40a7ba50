# A few quick calls on a far server slowed the fleet

Area: networks. Status: fixed.

**Found by** a model testing the new rules of blame.

**Showed.** A server was 80 ms each way from the relay. When one call in fourteen got quicker, the fleet fell from 0.98 to
0.75 m/s.

**Cause.** One answer that took about the server's own reported time was taken to show that a slow path had cleared. A
quick call on a long path looks the same. The relay then planned with no path, and asked for frames too late.

**Fix.** That rule is deleted. It had been [removed before](../blame.md#removing-each-rule), and came back only for a unit
test that asked for it. One quick answer brings a probe at once, and a run of them changes the pace.

**Test.** `RecordTest.TheServersReportHoldsUnlessThePathIsPlainlySlower`.

**Cost.** After a slow path clears, its server's pace follows a call or a few later.
