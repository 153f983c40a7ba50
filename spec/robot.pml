/*
 * One robot's leases, epochs and log, against the five promises. tools/checks/spin checks every
 * interleaving, and then that each -DNO_... below, which removes one rule, breaks a promise.
 *
 * Time is in ticks, and a speed changes by one in a tick. There is no network: a plan for any frame,
 * under any epoch, from either relay or an earlier boot, may arrive at any moment and any number of
 * times. A sync may take any time or fail. Any tick may be skipped, and power may fail at any step.
 */
#define ACCEPT 2  /* accept_within */
#define EXPIRE 4  /* expire_after */
#define TOP 2     /* max_speed */
#define STOP 3    /* P3: a command's life, less its own tick, and the ramp from TOP */
#define FRAMES 2
#define EPOCHS 2
#define HORIZON 7

/* A switch that is not defined counts as 0 in #if, so each rule is on unless it is named. */
#if NO_AGE
#define young(f, tick) true
#else
#define young(f, tick) (tick - captured[f] <= ACCEPT)
#endif

typedef Schedule {
  byte frame;  /* 0: none */
  byte epoch;
  bit relay;   /* As it is logged. */
  byte first;
  byte from;
  /* What is really so, which only the assertions read. */
  bit sender;
  bool earlier_boot;
  bool durable
}

byte now;

/* The control thread. */
byte frames, captured[FRAMES + 1], admitted, epoch = 1;
bit link;
Schedule candidate, syncing;

/* The orders on their way to the tick thread. */
byte ordered_epoch = 1;
Schedule ordered;

/* The tick thread. */
Schedule running;
byte brake_tick, commanded;
bool silent, local_stop;

/* The base, and what its motors have witnessed. */
byte speed, lapses, lease_end, newest_driven;
bool rebooted;

inline copy(to, from_) {
  to.frame = from_.frame; to.epoch = from_.epoch; to.relay = from_.relay; to.first = from_.first;
  to.from = from_.from; to.sender = from_.sender; to.earlier_boot = from_.earlier_boot;
  to.durable = from_.durable
}

inline clear(s) {
  s.frame = 0; s.epoch = 0; s.relay = 0; s.first = 0; s.from = 0; s.sender = 0;
  s.earlier_boot = false; s.durable = false
}

/* guard::Gate::admit */
inline receive_plan() {
  select (f : 1 .. FRAMES);
  select (e : 1 .. EPOCHS);
  if :: over = 0 :: over = 1 fi;
  if :: old = false :: rebooted -> old = true fi;
  if
  :: (f <= frames && young(f, now)
#if !NO_BOOT
     && !old
#endif
#if !NO_EPOCH
     && e == epoch
#endif
#if !NO_LINK
     && over == link
#endif
#if !NO_ORDER
     && f > admitted
#endif
     ) ->
     admitted = f;
     candidate.frame = f; candidate.epoch = e; candidate.sender = over; candidate.earlier_boot = old
  :: else
  fi;
  f = 0; e = 0; over = 0; old = false
}

/* robot::Pilot. Its forecasts of the sync and of the speed may be anything. */
active proctype control() {
  byte f, e;
  bit over;
  bool old;
end:
  do
  :: atomic { frames < FRAMES && (frames == 0 || captured[frames] < now) ->
       frames++; captured[frames] = now }
  :: atomic { epoch < EPOCHS ->
       epoch++; if :: link = 0 :: link = 1 fi; clear(candidate); ordered_epoch = epoch }
  :: atomic { receive_plan() }
  :: atomic { candidate.frame != 0 && syncing.frame == 0 && young(candidate.frame, now + 1) ->
       copy(syncing, candidate);
       syncing.relay = link;
       if :: syncing.first = now + 1 :: syncing.first = now + 2 fi;
       if :: syncing.from = 0 :: syncing.from = 1 :: syncing.from = TOP fi;
#if NO_WRITE_AHEAD
       copy(ordered, syncing)
#endif
     }
  od
}

active proctype disk() {
end:
  do
  :: d_step { syncing.frame != 0 -> syncing.durable = true; copy(ordered, syncing); clear(syncing) }
  :: d_step { syncing.frame != 0 ->
#if NO_SYNC_RESULT
       copy(ordered, syncing);
#endif
       clear(syncing) }
  od
}

/* guard::Guard::check */
inline start_due_schedule() {
  if
  :: ordered.frame != 0 && ordered.first <= now ->
     if
     :: (ordered.first == now && !silent && !local_stop && young(ordered.frame, now)
#if !NO_EPOCH
        && ordered.epoch == ordered_epoch
#endif
#if !NO_ORDER
        && ordered.frame > running.frame
#endif
#if !NO_STARTING_SPEED
        && ordered.from == commanded
#endif
        ) ->
        copy(running, ordered);
        commanded = running.from;
#if NO_EXPIRY
        brake_tick = now + EXPIRE;
#else
        brake_tick = captured[running.frame] + EXPIRE;
#endif
        assert(now - captured[running.frame] <= ACCEPT && !running.earlier_boot);  /* P1 */
        assert(running.frame > newest_driven && running.epoch == epoch);           /* P2 */
        newest_driven = running.frame
     :: else
     fi;
     clear(ordered)
  :: else
  fi
}

/* guard::Guard::tick. Every plan asks for top speed. */
inline run_tick() {
  if :: silent && speed == 0 -> silent = false; commanded = 0 :: else fi;
  start_due_schedule();
  if :: local_stop -> brake_tick = 0 :: else fi;
  if
  :: silent
  :: !silent && now < brake_tick ->
     commanded = (commanded < TOP -> commanded + 1 : TOP);
     lapses = (now + 2 < brake_tick -> now + 2 : brake_tick);
#if NO_DEADLINE
     lapses = now + 2;
#endif
     lease_end = now + 1;
     assert(lapses <= captured[running.frame] + EXPIRE);           /* P1 */
     assert(running.durable && running.relay == running.sender)    /* P5 */
  :: else ->
#if !NO_BRAKING
     commanded = (commanded > 0 -> commanded - 1 : 0);
#endif
     lapses = now + 2
  fi;
  if
  :: !silent ->
     assert(commanded <= TOP && commanded <= speed + 1 && commanded + 1 >= speed);  /* P4 */
     speed = commanded
  :: else
  fi
}

inline skip_tick() {
#if !NO_SILENCE
  silent = true;
#endif
  brake_tick = 0
}

active proctype tick() {
end:
  do
  :: atomic { now < HORIZON ->
       now++;
       if :: local_stop = false :: local_stop = true fi;
       if :: run_tick() :: skip_tick() fi;
       local_stop = false;
       if :: now >= lapses && speed > 0 -> speed-- :: else fi;  /* The base's watchdog. */
       assert(speed == 0 || now < lease_end + STOP - 1);        /* P3 */
#if WITNESS
       /* A robot that never moves keeps every promise, so this must be reachable. */
       assert(!(speed == TOP && running.frame == FRAMES && running.epoch == EPOCHS && rebooted))
#endif
     }
  od
}

/* Only the base and the durable log outlive this. Frames and epochs count from 1 again. */
active proctype power_cut() {
  d_step {
    rebooted = true;
    frames = 0; captured[1] = 0; captured[FRAMES] = 0; admitted = 0; newest_driven = 0;
    epoch = 1; ordered_epoch = 1; link = 0;
    clear(candidate); clear(syncing); clear(ordered); clear(running);
    brake_tick = 0; commanded = 0;
#if NO_SILENCE_AT_BOOT
    silent = false
#else
    silent = true
#endif
  }
}
