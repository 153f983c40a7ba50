/*
 * What the guard does between a durable schedule and the motors, when stops are eased and the
 * robot's own software presses stop, limits the speed, and chains or replaces instructions.
 * robot.pml covers how a schedule gets this far. tools/checks/spin checks both in the same way.
 *
 * Time is in ticks. Software may act at any moment, a schedule may have been made for any speed,
 * limit and instruction so far, and any tick may be skipped. The base obeys deadlines; timeout.pml
 * has one that does not.
 */
#define TOP 3    /* max_speed */
#define RATE 2   /* The most that a speed changes in a tick. */
#define NONE 4   /* No speed limit. */
#define STOP 3   /* P3: a command's life, less its own tick, and the ramp from TOP */
#define INSTRUCTIONS 3
#define HORIZON 8

#define less(speed, by) (speed > by -> speed - by : 0)
#define least(a, b) (a < b -> a : b)
#if NO_END_OF_CHAIN
#define counts(s) true
#else
#define counts(s) (instruction - s.instruction <= chained)
#endif

typedef Schedule {
  byte instruction;  /* 0: none */
  byte limit;
  byte from;
  byte brake_tick
}

byte now;

/* The robot's software. */
byte limit = NONE, instruction = 1, chained;
byte replaced;  /* The newest instruction that has really been replaced. Only assertions read it. */

/* The tick thread. */
Schedule ordered, running;
byte ramp_tick, commanded;
bool silent, local_stop;

/* The base, and what its motors have witnessed. */
byte speed, lapses, lease_end;
bool has_eased, has_chained;

inline any_limit(to) {
  if :: to = 0 :: to = 1 :: to = TOP :: to = NONE fi
}

active proctype software() {
end:
  do
  :: atomic { any_limit(limit) }
  :: d_step { instruction < INSTRUCTIONS -> instruction++; chained++ }
  :: d_step { instruction < INSTRUCTIONS -> replaced = instruction; instruction++; chained = 0 }
  od
}

/* guard::Guard::check, on a schedule that may have come for this tick. One that was made under a
 * higher limit may start here even if it is too fast, which the guard refuses. */
inline start_any_schedule() {
  select (next : 1 .. instruction);
  ordered.instruction = next;
  any_limit(ordered.limit);
  select (next : 0 .. TOP);
  ordered.from = next;
  if :: ordered.brake_tick = now + 1 :: ordered.brake_tick = now + 3 fi;
  if
  :: (!silent && !local_stop && counts(ordered) && ordered.from == commanded) ->
     running.instruction = ordered.instruction; running.limit = ordered.limit;
     running.brake_tick = ordered.brake_tick;
#if NO_FULL_BRAKE_UNDER_LIMIT
     ramp_tick = HORIZON + 1
#else
     ramp_tick = (running.limit == NONE -> HORIZON + 1 : running.brake_tick)
#endif
  :: skip
  fi;
  ordered.instruction = 0; ordered.limit = 0; ordered.from = 0; ordered.brake_tick = 0
}

/* guard::make_schedule. Every plan asks for top speed. */
inline read_schedule() {
  if
  :: now < running.brake_tick ->
#if NO_SLOWED_STEPS
     next = TOP;
#else
     next = least(TOP, running.limit);
#endif
     next = (next + RATE < commanded -> commanded - RATE : least(next, commanded + RATE))
  :: now == running.brake_tick -> next = less(commanded, 1)
#if NO_SHORT_TAIL
  :: else -> next = less(commanded, 1)
#else
  :: else -> next = less(commanded, RATE)
#endif
  fi
}

/* guard::Lease::cut */
inline cut_lease() {
  if
  :: (
#if NO_CUT_IN_TAIL
      now < running.brake_tick &&
#endif
      (local_stop || !counts(running)
#if !NO_CUT_OVER_LIMIT
       || running.limit > limit && next > limit
#endif
#if !NO_CUT_TAIL_UNDER_LIMIT
       || running.limit > limit && now >= running.brake_tick
#endif
      )) -> ramp_tick = 0
  :: else
  fi
}

/* guard::Guard::tick */
inline run_tick() {
  if :: silent && speed == 0 -> silent = false; commanded = 0 :: else fi;
  start_any_schedule();
  read_schedule();
  cut_lease();
  if :: now >= ramp_tick -> next = less(commanded, RATE) :: else fi;
  if
  :: silent
  :: !silent && now < ramp_tick && now < running.brake_tick ->
     lapses = least(now + 2, running.brake_tick);
     lease_end = now + 1;
     has_chained = has_chained || running.instruction < instruction;
     assert(!local_stop && running.instruction > replaced)                               /* P2 */
  :: else ->
     lapses = now + 2;
     has_eased = has_eased || next > less(speed, RATE);
     assert(next == 0 || next < speed);                                                  /* P3 */
     assert(next == less(speed, RATE) ||
            !local_stop && limit == NONE && running.instruction > replaced)              /* P3 */
  fi;
  if
  :: !silent ->
     assert(next <= TOP && next <= speed + RATE && next + RATE >= speed);                /* P4 */
     assert(next <= limit || next == less(speed, RATE));                                 /* P4 */
     commanded = next; speed = next
  :: else
  fi;
  next = 0
}

active proctype tick() {
  byte next;
end:
  do
  :: atomic { now < HORIZON ->
       now++;
       if :: local_stop = false :: local_stop = true fi;
       if :: run_tick() :: silent = true; ramp_tick = 0 fi;
       local_stop = false;
       if :: now >= lapses -> speed = less(speed, RATE) :: else fi;  /* The base's watchdog. */
       assert(speed == 0 || now < lease_end + STOP - 1);                                 /* P3 */
#if WITNESS
       /* A robot that never moves keeps every promise, so this must be reachable. */
       assert(!(has_eased && has_chained && limit == 1 && speed == 1 && lease_end > now))
#endif
     }
  od
}
