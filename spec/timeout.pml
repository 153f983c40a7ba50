/*
 * The guard and a base that only knows a timeout, when any tick may be skipped and any command may be
 * void before it is sent, or lost. tools/checks/spin checks it as it does robot.pml.
 *
 * Time is in ticks, and a speed changes by one in a tick. A plan may start on any tick.
 */
#define TOP 3      /* max_speed */
#define TIMEOUT 5  /* base_timeout */
#define STOP (TIMEOUT + TOP - 1)  /* P3: the timeout, and the ramp from TOP */
#define HORIZON 18

#define less(speed, by) (speed > by -> speed - (by) : 0)

/* guard::Pacer::send_by: if this command were its last, the base would not rest in time. */
#if NO_TEST_OF_EACH_COMMAND
#define too_late false
#else
#define too_late (commanded > 0 && now + TIMEOUT + commanded - 1 > lease_end + STOP)
#endif

byte now;

/* The tick thread. */
byte brake_tick, commanded, last_tick, holds_until;
bool leased, froze, silent, lost, drawn_out;

/* The base, and what its motors have witnessed. */
byte speed, told_at, lease_end;
bool has_sat_out;

/* guard::Guard::tick. Every plan asks for top speed. */
inline run_tick() {
#if NO_BRAKE_AFTER_FREEZE
  if :: froze -> silent = true :: else fi;
#elif !NO_SILENCE
  if :: froze && now >= holds_until -> silent = true :: else fi;
#endif
  if :: silent && speed == 0 -> silent = false; commanded = 0 :: else fi;
  if :: !silent && !froze && !local_stop -> brake_tick = now + 3 :: skip fi;
  if :: (froze || local_stop) && now < brake_tick -> brake_tick = now :: else fi;
  if
  :: silent -> assert(speed == 0 || now >= told_at + TIMEOUT)  /* A stop reaches a driving base. */
  :: !silent && now < brake_tick ->
     commanded = (commanded < TOP -> commanded + 1 : TOP);
     lease_end = now + 1; drawn_out = false
  :: else ->
     /* guard::Pacer::full_brake */
     if :: leased -> lease_end = brake_tick :: else fi;
#if NO_COUNT_OF_MISSED_TICKS
     commanded = less(commanded, 1)
#else
     /* A lost command may be leaving just now, so the steps count from now. */
     commanded = less(commanded, (lost -> 1 : now + 1 - (leased -> brake_tick : last_tick + 1)))
#endif
  fi;
  has_sat_out = has_sat_out || froze && !silent && commanded > 0;
  drawn_out = drawn_out || lost;
  froze = false; lost = false;
  if
  :: silent
  :: !silent ->
     leased = now < brake_tick; last_tick = now;
     if
     :: froze = true  /* The command is void. */
     :: froze = true; lost = true
     :: too_late -> assert(drawn_out); froze = true         /* P4: only a loss costs a tick so. */
     :: !too_late ->
        assert(commanded <= speed + leased);                /* P3, P4 */
        assert(commanded + now >= speed + told_at);         /* P4 */
        speed = commanded; told_at = now; holds_until = now + TIMEOUT
     fi
  fi
}

active proctype tick() {
  bool local_stop;
end:
  do
  :: atomic { now < HORIZON ->
       now++;
       if :: now >= told_at + TIMEOUT -> speed = less(speed, 1) :: else fi;  /* Its watchdog. */
       if :: local_stop = false :: local_stop = true fi;
       if :: run_tick() :: froze = true fi;
       local_stop = false;
       assert(speed == 0 || now < lease_end + STOP);         /* P3 */
#if WITNESS
       /* A robot that never moves keeps every promise, so this must be reachable. */
       assert(!(has_sat_out && speed == TOP))
#endif
     }
  od
}
