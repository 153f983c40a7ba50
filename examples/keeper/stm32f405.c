/* The keeper on an STM32F405, as QEMU's netduinoplus2 has it, with pretend wheels.
 *
 *   arm-none-eabi-gcc -mcpu=cortex-m4 -mthumb -Os -nostdlib -ffreestanding -T stm32f405.ld \
 *       stm32f405.c -lgcc -o keeper.elf
 *   qemu-system-arm -M netduinoplus2 -display none -serial pty -kernel keeper.elf
 *
 * For a real board, set up its clocks, pins and baud rate, draw the boot id from its random number
 * generator, start its watchdog, replace drive() and measure(), and delete trace(), which waits for
 * a serial port. See docs/bases.md.
 */
#include "leash_keeper.h"

#define REGISTER(address) (*(volatile uint32_t*)(address))
#define STATUS(usart) REGISTER(usart)
#define DATA(usart) REGISTER((usart) + 4)
#define CONTROL(usart) REGISTER((usart) + 12)
enum { BOARD = 0x40011000, TRACE = 0x40004400, TIMER = 0x40000000 }; /* USART1, USART2, TIM2. */
enum { RECEIVED = 0x20, HAS_ROOM = 0x80, BOARD_INTERRUPT = 1 << (37 - 32) };
enum { CORE_MHZ = 168, TIMER_MHZ = 1000 }; /* A real TIM2 counts at 84. */

/* The robot's config must have the same. These are its defaults. */
static const struct leash_limits limits = {.linear = {1000000, 1500000, 4000000},
                                           .angular = {1500000, 3000000, 6000000},
                                           .clock_ppm = 100};

/* This word above the stack outlasts a reset, but not a power cut. */
#define BOOTS REGISTER(0x20010000)

static struct leash_keeper keeper;
static struct leash_speeds wheels;

static uint32_t micros(void) { return REGISTER(TIMER + 0x24); }

/* The second serial port shows what the wheels get, for whoever tests this. */
static void trace(bool taken) {
  uint8_t frame[LEASH_KEEPER_MAX_FRAME];
  uint8_t* at = leash_open(frame, 0);
  leash_put(&at, keeper.boot, 4);
  leash_put(&at, (uint64_t)keeper.clock, 8);
  leash_put(&at, taken ? keeper.number : 0, 4);
  leash_put(&at, (uint32_t)wheels.linear, 4);
  leash_put(&at, (uint32_t)wheels.angular, 4);
  for (size_t i = 0, size = leash_seal(frame, at); i < size; ++i) {
    while (!(STATUS(TRACE) & HAS_ROOM)) {
    }
    DATA(TRACE) = frame[i];
  }
}

static void drive(struct leash_speeds speeds) {
  const bool stood = (wheels.linear | wheels.angular) == 0;
  wheels = speeds;
  if (!stood || (speeds.linear | speeds.angular) != 0) trace(false);
}

/* Pretend wheels follow at once. Real ones have encoders. */
static struct leash_speeds measure(uint32_t now) { return leash_keeper_step(&keeper, now); }

/* Interrupts stay masked. They only end the sleep: for a byte, or for the next step. */
static void set_up(void) {
  __asm__("cpsid i");
  CONTROL(BOARD) = 0x202C;
  CONTROL(TRACE) = 0x2008;
  REGISTER(0xE000E104) = BOARD_INTERRUPT;
  REGISTER(0xE000E014) = CORE_MHZ * LEASH_KEEPER_STEP_US - 1;
  REGISTER(0xE000E010) = 7;
  REGISTER(TIMER + 0x28) = TIMER_MHZ - 1;
  REGISTER(TIMER + 0x2C) = 0xFFFFFFFF;
  REGISTER(TIMER + 0x14) = 1; /* A real timer takes its prescaler only at an update. */
  REGISTER(TIMER) = 1;
}

static bool step_is_due(void) {
  const bool due = REGISTER(0xE000ED04) & 1 << 26;
  if (due) REGISTER(0xE000ED04) = 1 << 25;
  return due;
}

static void run(void) {
  set_up();
  wheels.linear = wheels.angular = 0;
  leash_keeper_start(&keeper, &limits, ++BOOTS, micros());
  uint8_t frame[LEASH_KEEPER_MAX_FRAME];
  for (size_t size = 0, sent = 0;;) {
    REGISTER(0xE000E284) = BOARD_INTERRUPT;
    if (STATUS(BOARD) & RECEIVED) {
      const uint8_t byte = (uint8_t)DATA(BOARD);
      if (leash_keeper_receive(&keeper, micros(), byte)) trace(true);
    }
    if (step_is_due()) drive(leash_keeper_step(&keeper, micros()));
    if (sent == size) {
      const uint32_t now = micros();
      size = leash_keeper_report(&keeper, now, measure(now), frame);
      sent = 0;
    }
    if (size == 0) {
      __asm__("wfi");
    } else if (STATUS(BOARD) & HAS_ROOM) {
      DATA(BOARD) = frame[sent++];
    }
  }
}

/* The stack's top, and where to begin. */
__attribute__((section(".vectors"), used)) static void (*const vectors[])(void) = {
    (void (*)(void))0x20010000, run};
