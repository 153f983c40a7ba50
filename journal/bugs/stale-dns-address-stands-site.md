# Retiring a relay stood a site whose server listed the relays by one DNS name

Area: orders. Status: fixed.

**Found by** a model testing recent fixes.

**How it showed.** One of six relays was removed by the manual. From the fifth restart on, the others waited for an address that had left DNS.

**Cause.** Relays had begun to count each address under a server's name, and a server that had its links never looked the name up again.

**Fix.** A server looks its seeds up every 5 s.

**Cost.** One look-up for each name and server in that time.

**Test.** `RosterWorld.ButAServerListsNoAddressThatItsNameHasLost`.
