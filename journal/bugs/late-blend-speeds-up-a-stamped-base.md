# A late blend sped up a base that reads stamps

Area: bases. Status: fixed.

**Found by** search seed 3311497, and one of 400 drawn fleets with frequent stalls. P3 broke: with no plan, the wheels went from 0.168 to 0.182 m/s.

**Cause.** The guard held that a blend, however late in its tick, is no faster than a base that has braked by itself since the expiry. But a
controller reads the command up to its lag later, and brakes on until then. A blend that left 18 ms late met wheels that had braked for 20.

**Fix.** Once the base may have begun to brake, a command counts as read a lag after it is sent. If that is past the tick's end, a whole step
replaces the blend. Shortened steps follow the same rule. `ALateBlendDoesNotSpeedUpABaseThatReadsStamps` fails without it.

**Cost.** None without stalls of over 10 ms. With one of 19 ms in every 100, 6% of the metres.
