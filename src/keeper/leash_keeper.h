/* The keeper: a motor controller's half of Leash's promises. C99, with no heap and no library.
 *
 * It takes a command only if that is whole, in order and in time by the controller's own clock. It
 * moves both speeds toward the command within the limits, and brakes to rest by itself when no
 * other follows. docs/bases.md has a worked port, and the frames.
 *
 *   leash_keeper_start(&keeper, &limits, boot, micros());
 *   for (;;) {
 *     while (read_byte(&byte)) leash_keeper_receive(&keeper, micros(), byte);
 *     drive(leash_keeper_step(&keeper, micros()));
 *     size = line_is_free() ? leash_keeper_report(&keeper, micros(), odometry(), frame) : 0;
 *     if (size > 0) start_sending(frame, size);
 *   }
 *
 * `now` is any counter of microseconds that wraps at 2^32 and falls back by 1 ms at most. Read
 * it anew for each call, and after the byte. No call may interrupt another.
 */
#ifndef LEASH_KEEPER_H
#define LEASH_KEEPER_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum {
  LEASH_KEEPER_VERSION = 1,
  LEASH_KEEPER_MAX_FRAME = 48,        /* Bytes on the line. */
  LEASH_KEEPER_STEP_US = 1000,        /* The longest between two calls of leash_keeper_step(). */
  LEASH_KEEPER_REPORT_US = 20000,     /* The longest between two reports. */
  LEASH_KEEPER_REPEAT_US = 6000,      /* The answer to a command is said again this much later. */
  LEASH_KEEPER_MAX_CLOCK_PPM = 20000, /* With a worse clock, a stop might take too long. */
};
/* No command is valid for longer. An enumerator is an int, which may have only 16 bits. */
#define LEASH_KEEPER_LONGEST_US 45000L

/* A frame's first byte is the version times 16, plus one of these. LEASH_RUN_OUT is a command that
 * sets no speeds: those of the command before it last until their own deadline. LEASH_EASE is a
 * command that never speeds a wheel up, even if the brake has begun. */
enum { LEASH_HELLO = 1, LEASH_COMMAND, LEASH_LIMITS, LEASH_REPORT, LEASH_RUN_OUT, LEASH_EASE };
/* Each one's bytes, without the CRC. */
enum { LEASH_COMMAND_BYTES = 29, LEASH_LIMITS_BYTES = 31, LEASH_REPORT_BYTES = 40 };

/* What became of a frame. Those before LEASH_TAKEN are counted as discards. */
enum leash_verdict {
  LEASH_DAMAGED,
  LEASH_UNKNOWN,      /* Of another version, or a kind that this one lacks. */
  LEASH_OTHER_BOOT,   /* Its deadlines are in the clock from before a reset. */
  LEASH_OTHER_BOARD,  /* Another program's command still holds. */
  LEASH_OUT_OF_ORDER, /* Overtaken. */
  LEASH_LATE,
  LEASH_TOO_LONG, /* Valid for longer than any that Leash gives. */
  LEASH_TOO_FAST,
  LEASH_TAKEN,
  LEASH_COPY /* Of the last command heard. Each is sent twice, so this is no fault. */
};

/* Micrometres a second forward, and microradians a second to the left. */
struct leash_speeds {
  int32_t linear, angular;
};

/* In the same units: the top speed, and its change in a second while it rises and falls. */
struct leash_axis_limits {
  int32_t max, accel, brake;
};

struct leash_limits {
  struct leash_axis_limits linear, angular;
  int32_t clock_ppm; /* The clock's worst error: 100 for a crystal, 10000 for an RC oscillator. */
};

/* ---- Frames: a zero, then the fields and their CRC-32C in COBS, then a zero. ---- */

static inline void leash_put(uint8_t** at, uint64_t value, int bytes) {
  for (; bytes > 0; --bytes, value >>= 8) *(*at)++ = (uint8_t)value;
}

static inline uint64_t leash_get(const uint8_t** at, int bytes) {
  uint64_t value = 0;
  for (int i = 0; i < bytes; ++i) value |= (uint64_t)(*at)[i] << 8 * i;
  *at += bytes;
  return value;
}

static inline uint32_t leash_crc(const uint8_t* bytes, size_t size) {
  uint32_t crc = 0xFFFFFFFF;
  for (size_t i = 0; i < size; ++i) {
    crc ^= bytes[i];
    for (int bit = 0; bit < 8; ++bit) crc = (crc >> 1) ^ (crc & 1 ? 0x82F63B78 : 0);
  }
  return ~crc;
}

/* Begins a frame, and returns where its fields go. */
static inline uint8_t* leash_open(uint8_t* frame, int kind) {
  frame[0] = frame[1] = 0;
  frame[2] = (uint8_t)(LEASH_KEEPER_VERSION * 16 + kind);
  return frame + 3;
}

/* Ends a frame whose fields reach to `end`, and returns its size. */
static inline size_t leash_seal(uint8_t* frame, uint8_t* end) {
  leash_put(&end, leash_crc(frame + 2, (size_t)(end - frame - 2)), 4);
  *end = 0;
  for (uint8_t *at = end - 1, *zero = end; at > frame; --at) {
    if (*at != 0) continue;
    *at = (uint8_t)(zero - at);
    zero = at;
  }
  return (size_t)(end + 1 - frame);
}

struct leash_reader {
  uint8_t bytes[LEASH_KEEPER_MAX_FRAME];
  uint8_t size;
};

/* 0 in mid-frame, and -1 at the end of a damaged one. Otherwise the size of the fields, which then
 * start at `bytes + 1`. */
static inline int leash_read(struct leash_reader* reader, uint8_t byte) {
  const int size = reader->size;
  if (byte != 0) {
    if (size < LEASH_KEEPER_MAX_FRAME) reader->bytes[reader->size++] = byte;
    return 0;
  }
  reader->size = 0;
  if (size == 0) return 0;
  int zero = 0;
  while (zero < size) {
    const int next = zero + reader->bytes[zero];
    reader->bytes[zero] = 0;
    zero = next;
  }
  if (zero != size || size < 6 || size == LEASH_KEEPER_MAX_FRAME) return -1;
  const uint8_t* crc = reader->bytes + size - 4;
  return leash_get(&crc, 4) == leash_crc(reader->bytes + 1, (size_t)size - 5) ? size - 5 : -1;
}

/* ---- The keeper. It is a plain value, and only these functions should touch it. ---- */

/* Speeds are in millionths of a unit, so that no microsecond's change is rounded. */
struct leash_axis {
  int64_t speed, target;
  int32_t accel, brake;
  int32_t rise; /* The rate toward this target: `accel`, or less. */
};

struct leash_keeper {
  struct leash_limits limits;
  struct leash_axis linear, angular;
  struct leash_reader reader;
  uint32_t boot, counter;
  int64_t clock; /* Microseconds since the start. It does not wrap. */
  int64_t valid_until, drives_until, report_at;
  /* The latest command that was heard. */
  uint32_t board, number;
  int64_t heard_at;
  uint8_t verdict;
  uint8_t behind_ms;             /* The time that the speeds then needed to rise to it. */
  uint8_t discards[LEASH_TAKEN]; /* By reason. They wrap. */
  bool owes_answer, owes_limits;
};

static inline bool leash_limits_are_sound(const struct leash_limits* limits) {
  const struct leash_axis_limits *v = &limits->linear, *w = &limits->angular;
  return v->max > 0 && v->accel > 1 && v->brake > 1 && w->max > 0 && w->accel > 1 && w->brake > 1 &&
         limits->clock_ppm >= 0 && limits->clock_ppm <= LEASH_KEEPER_MAX_CLOCK_PPM;
}

/* A clock that runs fast must not make a ramp too steep. */
static inline void leash_set_rates(struct leash_axis* axis, struct leash_axis_limits limits,
                                   int32_t clock_ppm) {
  axis->accel = (int32_t)((int64_t)limits.accel * (1000000 - clock_ppm) / 1000000);
  axis->brake = (int32_t)((int64_t)limits.brake * (1000000 - clock_ppm) / 1000000);
  axis->rise = axis->accel;
}

/* `boot` must differ at each start: draw it at random, or count starts. With limits that are not
 * sound the keeper never moves, and Leash says so. */
static inline void leash_keeper_start(struct leash_keeper* keeper,
                                      const struct leash_limits* limits, uint32_t boot,
                                      uint32_t now) {
  for (size_t i = 0; i < sizeof *keeper; ++i) ((uint8_t*)keeper)[i] = 0;
  keeper->limits = *limits;
  keeper->boot = boot;
  keeper->counter = now;
  keeper->valid_until = -1;
  if (!leash_limits_are_sound(limits)) return;
  leash_set_rates(&keeper->linear, limits->linear, limits->clock_ppm);
  leash_set_rates(&keeper->angular, limits->angular, limits->clock_ppm);
}

/* A reversal brakes to zero, and speeds up for the time that is left. */
static inline void leash_ramp(struct leash_axis* axis, int64_t us) {
  const int sign = axis->speed > 0 || (axis->speed == 0 && axis->target > 0) ? 1 : -1;
  const int64_t from = sign * axis->speed, to = sign * axis->target;
  const int64_t least = from - axis->brake * us, most = from + axis->rise * us;
  int64_t speed = to < least ? least : to > most ? most : to;
  if (speed < 0) {
    const int64_t back = axis->rise * (us - (from + axis->brake - 1) / axis->brake);
    speed = to > -back ? to : -back;
  }
  axis->speed = sign * speed;
}

static inline void leash_run_until(struct leash_keeper* keeper, int64_t clock) {
  if (clock <= keeper->clock) return;
  leash_ramp(&keeper->linear, clock - keeper->clock);
  leash_ramp(&keeper->angular, clock - keeper->clock);
  keeper->clock = clock;
}

/* The motors keep each speed for a step, so the brake begins a step before the deadline. */
static inline void leash_advance(struct leash_keeper* keeper, uint32_t now) {
  /* A counter that was read just before its carry, or just before another call, is a little behind.
   * Taking that for 71 minutes would lock the wheels. */
  if (keeper->counter - now <= LEASH_KEEPER_STEP_US) return;
  const uint32_t passed = now - keeper->counter;
  const int64_t clock = keeper->clock + passed;
  const int64_t brakes_at = keeper->drives_until - LEASH_KEEPER_STEP_US;
  keeper->counter = now;
  if (clock >= brakes_at) {
    leash_run_until(keeper, brakes_at);
    keeper->linear.target = keeper->angular.target = 0;
  }
  leash_run_until(keeper, clock);
}

static inline int64_t leash_us_to_rise(const struct leash_axis* axis) {
  const int sign = axis->target < 0 ? -1 : 1;
  const int64_t from = sign * axis->speed, rise = sign * axis->target - (from > 0 ? from : 0);
  return rise > 0 && axis->accel > 0 ? rise / axis->accel : 0;
}

/* A turn that reached its target before the speed did would be tighter than any command's. */
static inline void leash_rise_in_step(struct leash_keeper* keeper) {
  struct leash_axis* turn = &keeper->angular;
  const int64_t v = leash_us_to_rise(&keeper->linear), w = leash_us_to_rise(turn);
  const int64_t ms = (v > w ? v : w) / 1000;
  /* Only limits that no robot has could take so long, and overflow the product. */
  turn->rise = w < v && v <= INT32_MAX ? (int32_t)(turn->accel * w / v) : turn->accel;
  keeper->behind_ms = (uint8_t)(ms < 0xFF ? ms : 0xFF);
}

static inline void leash_forbid_rise(struct leash_axis* axis) {
  const int64_t least = axis->speed < 0 ? axis->speed : 0, most = axis->speed - least;
  axis->target = axis->target < least ? least : axis->target > most ? most : axis->target;
}

static inline enum leash_verdict leash_take(struct leash_keeper* keeper, int kind,
                                            const uint8_t* at) {
  const int64_t linear = (int32_t)leash_get(&at, 4), angular = (int32_t)leash_get(&at, 4);
  const int64_t accept_by = (int64_t)leash_get(&at, 6);
  const int64_t valid_until = accept_by + (int64_t)leash_get(&at, 2);
  if (keeper->clock > accept_by) return LEASH_LATE;
  if (valid_until - keeper->clock > LEASH_KEEPER_LONGEST_US) return LEASH_TOO_LONG;
  if ((linear < 0 ? -linear : linear) > keeper->limits.linear.max ||
      (angular < 0 ? -angular : angular) > keeper->limits.angular.max) {
    return LEASH_TOO_FAST;
  }
  keeper->valid_until = valid_until;
  if (kind == LEASH_RUN_OUT) return LEASH_TAKEN;
  keeper->drives_until = valid_until;
  keeper->linear.target = linear * 1000000;
  keeper->angular.target = angular * 1000000;
  if (kind == LEASH_EASE) {
    leash_forbid_rise(&keeper->linear);
    leash_forbid_rise(&keeper->angular);
  }
  leash_rise_in_step(keeper);
  return LEASH_TAKEN;
}

static inline enum leash_verdict leash_hear(struct leash_keeper* keeper, int kind,
                                            const uint8_t* at) {
  const uint32_t boot = (uint32_t)leash_get(&at, 4), board = (uint32_t)leash_get(&at, 4);
  const uint32_t number = (uint32_t)leash_get(&at, 4);
  if (boot != keeper->boot) return LEASH_OTHER_BOOT;
  if (board != keeper->board && keeper->clock <= keeper->valid_until) return LEASH_OTHER_BOARD;
  if (board == keeper->board && number == keeper->number) return LEASH_COPY;
  if (board == keeper->board && (int32_t)(number - keeper->number) < 0) return LEASH_OUT_OF_ORDER;
  const enum leash_verdict verdict = leash_take(keeper, kind, at);
  keeper->board = board;
  keeper->number = number;
  keeper->heard_at = keeper->clock;
  keeper->verdict = (uint8_t)verdict;
  keeper->owes_answer = true;
  return verdict;
}

/* For each byte from the board. True if it ended a command that was taken. */
static inline bool leash_keeper_receive(struct leash_keeper* keeper, uint32_t now, uint8_t byte) {
  const int size = leash_read(&keeper->reader, byte);
  if (size == 0) return false;
  const int kind = keeper->reader.bytes[1] - LEASH_KEEPER_VERSION * 16;
  enum leash_verdict verdict = LEASH_UNKNOWN;
  if (size < 0) {
    verdict = LEASH_DAMAGED;
  } else if ((kind == LEASH_COMMAND || kind == LEASH_RUN_OUT || kind == LEASH_EASE) &&
             size == LEASH_COMMAND_BYTES) {
    leash_advance(keeper, now);
    verdict = leash_hear(keeper, kind, keeper->reader.bytes + 2);
  } else if (keeper->reader.bytes[1] % 16 == LEASH_HELLO) { /* Of any version. */
    keeper->owes_limits = true;
    return false;
  }
  if (verdict < LEASH_TAKEN) ++keeper->discards[verdict];
  return verdict == LEASH_TAKEN;
}

/* The speeds that the motors must have now. How often it is called does not change them. */
static inline struct leash_speeds leash_keeper_step(struct leash_keeper* keeper, uint32_t now) {
  leash_advance(keeper, now);
  const struct leash_speeds speeds = {(int32_t)(keeper->linear.speed / 1000000),
                                      (int32_t)(keeper->angular.speed / 1000000)};
  return speeds;
}

static inline void leash_put_limits(uint8_t** at, struct leash_axis_limits limits) {
  leash_put(at, (uint32_t)limits.max, 4);
  leash_put(at, (uint32_t)limits.accel, 4);
  leash_put(at, (uint32_t)limits.brake, 4);
}

/* Call it whenever the line to the board is free, with the speeds that the encoders measure.
 * Returns how many bytes of `frame` to send, which is 0 if nothing is due. */
static inline size_t leash_keeper_report(struct leash_keeper* keeper, uint32_t now,
                                         struct leash_speeds measured,
                                         uint8_t frame[LEASH_KEEPER_MAX_FRAME]) {
  leash_advance(keeper, now);
  if (keeper->owes_limits && !keeper->owes_answer) {
    uint8_t* at = leash_open(frame, LEASH_LIMITS);
    leash_put(&at, keeper->boot, 4);
    leash_put_limits(&at, keeper->limits.linear);
    leash_put_limits(&at, keeper->limits.angular);
    leash_put(&at,
              leash_limits_are_sound(&keeper->limits) ? (uint32_t)keeper->limits.clock_ppm : 0xFFFF,
              2);
    keeper->owes_limits = false;
    return leash_seal(frame, at);
  }
  if (!keeper->owes_answer && keeper->clock < keeper->report_at) return 0;
  keeper->report_at =
      keeper->clock + (keeper->owes_answer ? LEASH_KEEPER_REPEAT_US : LEASH_KEEPER_REPORT_US);
  keeper->owes_answer = false;
  const int64_t ago = keeper->clock - keeper->heard_at;
  const struct leash_axis *v = &keeper->linear, *w = &keeper->angular;
  uint8_t* at = leash_open(frame, LEASH_REPORT);
  leash_put(&at, keeper->boot, 4);
  leash_put(&at, (uint64_t)keeper->clock, 6);
  leash_put(&at, keeper->board, 4);
  leash_put(&at, keeper->number, 4);
  leash_put(&at, keeper->verdict, 1);
  leash_put(&at, ago < 0xFFFF ? (uint64_t)ago : 0xFFFF, 2);
  leash_put(&at, keeper->behind_ms, 1);
  leash_put(&at, (v->speed | v->target | w->speed | w->target) != 0, 1);
  leash_put(&at, (uint32_t)measured.linear, 4);
  leash_put(&at, (uint32_t)measured.angular, 4);
  for (int reason = 0; reason < LEASH_TAKEN; ++reason) at[reason] = keeper->discards[reason];
  return leash_seal(frame, at + LEASH_TAKEN);
}

#endif
