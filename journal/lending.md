# Lending slots

Area: pacing. Status: current, but spreading robots by hash is replaced by [cells.md](cells.md).

## The problem

Robots are spread over relays by hash, and demand moves. Capacity has to follow it with no master,
and four pools of 50 slots each need more idle slots than one of 200.

## Options

From `leash sim`, seed 5, at commit 89dd59e.

| option | switch | empty, m per server-second | longest wait | uneven, metres |
| --- | --- | --- | --- | --- |
| each server linked to one relay | `LINKS=1` | 0.215 | 19.2 s | 6,888 |
| lent to the neediest of four | `SPARE=1000000` | 0.214 | 18.6 s | 6,890 |
| **lent, and idle slots offered to the other three** | | **0.221** | **17.3 s** | **7,140** |

Lending alone bought no metres here, which we had not expected: hashing spreads 400 robots and 200
servers evenly enough. It earns its place in fairness between relays, and in failover.

The gain is in pooling. A single relay drove 3.7% further than four, and spare slots recover nearly
all of that. We first thought of forwarding frames between relays, or of relays asking each other for
slots. Having the server announce a slot that has idled for 5 ms needs neither, and works at any size.

## What went wrong

- **One relay grew on another's idle slots**, and the other shrank from the waits that this caused:
  78% full against 101%. Each relay now counts what it borrows, and what is borrowed from it.
- **With cameras in step, all relays grab the same spare slots at once.** One retry was too few.
- **A new relay never got a robot.** It had no slots, so robots stayed away, so it had no demand.
  Standby robots that rank it first now earn it its first slots.
- **Three slots over four relays drove 0.06 m a server-second**, since no relay could join a lease.
  Pools that are too small now give way to each other, and reach 0.19.
- **That rule could strand a fleet.** The slots gathered at a relay that still called itself empty,
  so no robot went there. A relay now tells "none" from "too few".

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Nobody is in charge

A slot that has idled for 5 ms is spare, and another relay may use it. Two kinds of relay take no spare slot: one that has 16 like it,
where three or more relays steer; and one that sends calls ahead and has two slots, where two or more steer.

| question | who decides | how |
| --- | --- | --- |
| Which relay gets a slot? | its server | The server lends the slot to the relay that has the fewest slots for its robots' weight, up to what those robots can use. A loan lapses 150 ms after an offer goes unanswered. |
