/*
 * The end of one lease, on a base that obeys deadlines: a blend, or a join with or without a renewal.
 * tools/checks/spin checks it as it does robot.pml.
 *
 * Time is in quarters of a tick. The lease's last tick began at 0, and it expires within the next. A
 * command may arrive at any time after it is sent, or never, and the board may freeze for good.
 */
#define TICK 4
#define CRUISE 20
#define RISE 3   /* In a tick. */
#define FALL 2   /* In a quarter. */
#define LAPSE_UNTIL (TICK + 2)  /* The fallback schedule suits a base that has braked until then. */
#define STOP (TICK + CRUISE / FALL)  /* P3: a command's life, less its own tick, and the ramp */
#define HORIZON 24

#define less(speed, by) ((speed) > (by) -> (speed) - (by) : 0)
#define least(a, b) ((a) < (b) -> (a) : (b))
#define most(a, b) ((a) > (b) -> (a) : (b))

byte now, expires;

/* The tick thread. */
byte commanded = CRUISE, holds_until, next_tick = TICK;
bool durable, renewal_sent, joined, silent;

/* The base, and what its motors have witnessed. */
byte speed = CRUISE, lapses;

/* guard::Guard::renewal. The board may not learn that one arrived. */
inline renew() {
  renewal_sent = true;
  if
  :: now <= expires ->
     assert(durable && speed == commanded);  /* P1, P5; P4 */
     lapses = 2 * TICK;
     if :: holds_until = lapses :: skip fi
  :: true ->
#if NO_PROOF_OF_ARRIVAL
     holds_until = 2 * TICK
#endif
  fi
}

/* guard::Pacer::has_time_to_start and accept_by. What follows a join is in robot.pml. */
inline join() {
  if
  :: holds_until == 2 * TICK -> commanded = CRUISE + RISE; accept_by = holds_until
  :: else ->
     accept_by = most(holds_until, LAPSE_UNTIL);
     commanded = CRUISE - FALL * (accept_by - holds_until) + RISE
  fi;
  if
  :: now <= accept_by ->
     assert(commanded <= speed + RISE && commanded + FALL * TICK >= speed);  /* P4 */
     speed = commanded; joined = true
  :: else -> silent = true
  fi
}

/* The tail that guard::make_schedule gives. */
inline brake() {
  if
#if NO_BRAKE_FROM_EXPIRY
  :: next_tick == TICK -> commanded = commanded - FALL
#else
  :: next_tick == TICK -> commanded = commanded - FALL * (2 * TICK - expires)
#endif
  :: else -> commanded = less(commanded, FALL * TICK)
  fi;
  assert(commanded <= speed);  /* P3 */
  /* No faster than a full brake from the expiry, all through this tick. */
  assert(commanded <= less(CRUISE, FALL * (next_tick + TICK - expires)));
  speed = commanded; lapses = next_tick + 2 * TICK
}

active proctype tick() {
  byte accept_by;
  select (expires : TICK .. (2 * TICK - 1));
  lapses = expires; holds_until = expires;
end:
  do
  :: atomic { !joined && now < TICK -> durable = true }
  :: atomic { (!joined && !silent && !renewal_sent && next_tick == TICK
#if !NO_WRITE_AHEAD
       && durable
#endif
       ) -> renew() }
  :: atomic { !joined && !silent && now >= next_tick && now < next_tick + TICK ->
       if :: durable && next_tick == TICK -> join() :: brake() fi;
       next_tick = next_tick + TICK;
#if WITNESS
       /* A robot that never moves keeps every promise, so this must be reachable. */
       assert(!(joined && speed == CRUISE + RISE && now > expires))
#endif
     }
  :: atomic { !joined && now < HORIZON ->
       if :: now >= lapses -> speed = less(speed, FALL) :: else fi;  /* The base's watchdog. */
       now++;
       assert(speed == 0 || now < expires + STOP)  /* P3 */
     }
  od
}
