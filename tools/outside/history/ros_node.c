// The nodes of a ROS 2 robot. Times are CLOCK_BOOTTIME, in microseconds.
//
//   ros-node base BEGAN_US JPEG INSTRUCTION   a camera, and a controller that reads stamps. It
//                                             prints each leash/state, and each command as keeper.c
//                                             does, from the time at which the kernel had it
//   ros-node stop | hold | limit              publishes each number that it reads from its input.
//                                             The stop node repeats that at 10 Hz
#include <dds/dds.h>
#include <linux/sockios.h>
#include <math.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#include "messages.h"

enum { kTimeoutUs = 40000, kFrameUs = 60000, kStepUs = 10000, kBrake = 4 };

static dds_entity_t participant;

static long clock_us(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static long now_us(void) { return clock_us(CLOCK_BOOTTIME); }

static long wall_lead_us(void) {
  long lead_us = 0;
  for (int look = 0; look < 3; ++look) {  // A stall between the two readings makes it smaller.
    const long wall_us = clock_us(CLOCK_REALTIME);
    const long seen_us = wall_us - now_us();
    if (seen_us > lead_us) lead_us = seen_us;
  }
  return lead_us;
}

static Header header(long at_us) {
  const long wall_us = at_us + wall_lead_us();
  return (Header){wall_us / 1000000, wall_us % 1000000 * 1000, ""};
}

static dds_entity_t join(__typeof__(dds_create_writer) create, const char* name,
                         const dds_topic_descriptor_t* type, bool latched) {
  dds_qos_t* qos = dds_create_qos();
  dds_qset_reliability(qos, DDS_RELIABILITY_RELIABLE, 0);
  dds_qset_history(qos, DDS_HISTORY_KEEP_LAST, create == dds_create_writer ? 1 : 100);
  if (latched) dds_qset_durability(qos, DDS_DURABILITY_TRANSIENT_LOCAL);
  return create(participant, dds_create_topic(participant, type, name, NULL, NULL), qos, NULL);
}

static bool take(dds_entity_t reader, void* message) {
  dds_sample_info_t info;
  while (dds_take(reader, &message, &info, 1, 1) > 0) {
    if (info.valid_data) return true;
  }
  return false;
}

static _Thread_local long arrived_us;

// DDS calls this in place of libc's, and then calls the listener on the same thread.
ssize_t recvmsg(int socket, struct msghdr* message, int flags) {
  const ssize_t size = syscall(SYS_recvmsg, socket, message, flags);
  struct timeval at;
  if (size > 0 && ioctl(socket, SIOCGSTAMP, &at) == 0) {
    arrived_us = at.tv_sec * 1000000 + at.tv_usec - wall_lead_us();
  }
  return size;
}

static struct Held {
  double v, w;
  long since_us, until_us;
} held;
static pthread_mutex_t held_lock = PTHREAD_MUTEX_INITIALIZER;

static void on_commands(dds_entity_t reader, void* unused) {
  static _Thread_local geometry_msgs_msg_dds__TwistStamped_ command;
  pthread_mutex_lock(&held_lock);
  while (take(reader, &command)) {
    const long at_us = arrived_us ? arrived_us : now_us();
    const long stamp_us = command.head.sec * 1000000L + command.head.nanosec / 1000;
    if (held.since_us < held.until_us) {
      printf("wheels %ld %ld %f %f %f %f\n", held.since_us,
             at_us < held.until_us ? at_us : held.until_us, held.v, held.w, held.v, held.w);
    }
    held = (struct Held){command.speeds.linear[0], command.speeds.angular[2], at_us,
                         stamp_us - wall_lead_us() + kTimeoutUs};
  }
  pthread_mutex_unlock(&held_lock);
}

static void be_base(long began_us, const char* picture, char* instruction) {
  dds_listener_t* listener = dds_create_listener(NULL);
  dds_lset_data_available(listener, on_commands);
  dds_set_listener(
      join(dds_create_reader, "rt/cmd_vel", &geometry_msgs_msg_dds__TwistStamped__desc, false),
      listener);
  const dds_entity_t states =
      join(dds_create_reader, "rt/leash/state", &std_msgs_msg_dds__String__desc, true);
  const dds_entity_t odometry =
      join(dds_create_writer, "rt/odom", &nav_msgs_msg_dds__Odometry__desc, false);
  const dds_entity_t camera = join(dds_create_writer, "rt/image_raw/compressed",
                                   &sensor_msgs_msg_dds__CompressedImage__desc, false);
  dds_write(join(dds_create_writer, "rt/leash/instruction", &std_msgs_msg_dds__String__desc, true),
            &(std_msgs_msg_dds__String_){instruction});
  const double y = atoi(strchr(instruction, ' ')) / 100.0;
  static uint8_t jpeg[4096];
  const uint32_t size = fread(jpeg, 1, sizeof jpeg, fopen(picture, "rb"));

  std_msgs_msg_dds__String_ state = {0};
  long due_us = 0, announced_us = 0, shot_us = 0;
  for (;;) {
    usleep(2000);
    while (take(states, &state)) printf("state %ld %s\n", now_us(), state.data);
    const long at_us = now_us();
    if (at_us < due_us) continue;
    due_us = at_us + kStepUs;

    // As in robot.py, x is the frame's time. The readings on both sides of a frame must carry it.
    const long frame_us = (at_us + kFrameUs / 2) / kFrameUs * kFrameUs;
    pthread_mutex_lock(&held_lock);
    const double v = held.v, w = held.w, lapsed_s = fmax(0, (at_us - held.until_us) / 1e6);
    pthread_mutex_unlock(&held_lock);
    dds_write(odometry, &(nav_msgs_msg_dds__Odometry_){.head = header(at_us),
                                                       .child_frame_id = "",
                                                       .position = {(frame_us - began_us) / 1e6, y},
                                                       .orientation = {0, 0, 0, 1},
                                                       .speeds = {{fmax(0, v - kBrake * lapsed_s)},
                                                                  {0, 0, lapsed_s ? 0 : w}}});
    if (at_us < frame_us) announced_us = frame_us;
    if (at_us < frame_us || announced_us != frame_us || shot_us == frame_us) continue;
    shot_us = frame_us;
    dds_write(camera, &(sensor_msgs_msg_dds__CompressedImage_){
                          header(frame_us), "jpeg", {size, size, jpeg, false}});
  }
}

static void be_speaker(const char* role) {
  const bool stop = strcmp(role, "stop") == 0, limit = strcmp(role, "limit") == 0;
  const dds_entity_t writer =
      limit ? join(dds_create_writer, "rt/speed_limit", &nav2_msgs_msg_dds__SpeedLimit__desc, true)
            : join(dds_create_writer, stop ? "rt/leash/stop" : "rt/leash/hold",
                   &std_msgs_msg_dds__Bool__desc, !stop);
  setvbuf(stdin, NULL, _IONBF, 0);
  for (double word = 0;;) {
    char line[32];
    if (poll(&(struct pollfd){0, POLLIN, 0}, 1, stop ? 100 : -1) > 0) {
      if (!fgets(line, sizeof line, stdin)) return;
      word = atof(line);
    }
    if (limit) {
      dds_write(writer, &(nav2_msgs_msg_dds__SpeedLimit_){header(now_us()), false, word});
    } else {
      dds_write(writer, &(std_msgs_msg_dds__Bool_){word != 0});
    }
  }
}

int main(int argc, char** argv) {
  setlinebuf(stdout);
  participant = dds_create_participant(0, NULL, NULL);
  if (argc == 5) be_base(atol(argv[2]), argv[3], argv[4]);
  if (argc == 2) be_speaker(argv[1]);
  return 2;
}
