# A relay that lies passes its site's cap

Area: sites. Status: open.

**Showed.** A relay says that it holds no slot. With a cap of 2, it gets 11.2 of 20 servers, beside a site that plans and wants 18.

**Cause.** Only a relay can count the slots that it holds. A server knows just its own loans. [sites.md](../sites.md) has two designs that were weighed.

**Tried.** Servers went further by their own records.

| rule | the liar's slots, where under 3 is needed |
| --- | --- |
| a capped site gives a turn to any site that is short, and not only to one that is owed | 6.9 |
| and it takes no slot from a short site that has lately had less of that server | 4.4 |

Neither holds the cap, and neither can hold it on an idle pool. The other `Sharing` tests passed, but the cost to honest sites with caps was not measured. Both were dropped.

**Test.** `tests/known-bugs/suites/lying-relay-passes-its-cap.py`, which is expected to fail.
