// A motor controller on UDP, ported as docs/bases.md says. Its wheels do as the keeper asks.
// It prints each state as that ends: its first and last step's times, v, w, and their targets.
#include <arpa/inet.h>
#include <poll.h>
#include <stdio.h>
#include <time.h>

#include "leash_keeper.h"

static long now_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_BOOTTIME, &now);
  return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

int main(void) {
  static const struct leash_limits limits = {.linear = {1000000, 1500000, 4000000},
                                             .angular = {1500000, 400000000, 400000000},
                                             .clock_ppm = 100};
  static struct leash_keeper keeper;
  struct pollfd port = {socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0), POLLIN, 0};
  struct sockaddr_in board = {AF_INET, htons(7000), {htonl(INADDR_LOOPBACK)}, {0}};
  if (bind(port.fd, (struct sockaddr*)&board, sizeof board) != 0) return 1;
  board.sin_port = 0;
  setlinebuf(stdout);

  long first_us = now_us();
  long last_us = first_us;
  struct leash_speeds wheels = {0, 0};
  struct leash_speeds asked = {0, 0};
  leash_keeper_start(&keeper, &limits, first_us, first_us);
  for (;;) {
    uint8_t bytes[256];
    socklen_t length = sizeof board;
    poll(&port, 1, 1);
    const long got = recvfrom(port.fd, bytes, sizeof bytes, 0, (struct sockaddr*)&board, &length);
    for (long at = 0; at < got; ++at) leash_keeper_receive(&keeper, now_us(), bytes[at]);

    const long at_us = now_us();
    const struct leash_speeds next = leash_keeper_step(&keeper, at_us);
    const struct leash_speeds aim = {keeper.linear.target / 1000000,
                                     keeper.angular.target / 1000000};
    if (next.linear != wheels.linear || next.angular != wheels.angular ||
        aim.linear != asked.linear || aim.angular != asked.angular) {
      printf("wheels %ld %ld %f %f %f %f\n", first_us, last_us, wheels.linear / 1e6,
             wheels.angular / 1e6, asked.linear / 1e6, asked.angular / 1e6);
      wheels = next;
      asked = aim;
      first_us = at_us;
    }
    last_us = at_us;
    const size_t size = leash_keeper_report(&keeper, now_us(), wheels, bytes);
    if (size > 0) sendto(port.fd, bytes, size, 0, (struct sockaddr*)&board, sizeof board);
  }
}
