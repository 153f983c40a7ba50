// What a pod keeps of one relay.
#pragma once

#include <map>
#include <string>
#include <unordered_set>

#include "server/pod/credit.h"
#include "server/pod/gpu.h"
#include "server/pod/meter.h"
#include "server/pod/suspects.h"

namespace leash::server {

struct Tab {
  Claim claim;
  Meter meter;
  Suspects suspects;
  std::map<std::uint64_t, Instant> held;      // When each request's call began. kNever: it waits.
  std::unordered_set<std::string> sent_back;  // Robots whose last frame found no GPU.

  void on_sent_back(const std::string& robot) {
    constexpr std::size_t kMostRobots = 8192;
    if (sent_back.size() > kMostRobots) sent_back.clear();
    sent_back.insert(robot);
  }

  // A relay pays for all the time of a batch that its frame spoilt, or of a call that it held up.
  void on_outcome(Instant now, const Gpu::Run& run, const PodRow& row, const RowOutput& output,
                  Duration took, CallTimes usual) {
    held.erase(row.answer.request());
    const std::size_t rows = run.rows.size();
    const std::string& robot = row.answer.robot();
    if (!output && output.error().kind == Failure::kRejected && run.gpu_is_sound) {
      suspects.on_rejected(now, robot);
      if (rows > 1) meter.charge(took);
    } else if (now >= row.wanted_until) {
      if (row.seat.alone) meter.charge(took);
    } else if (output) {
      suspects.on_answered(robot);
    } else if (output.error().kind != Failure::kBusy ||
               took > 2 * time_of(usual, static_cast<int>(rows))) {
      // A row is left unanswered if the search for a bad one runs out of time. Far more often it is
      // the proof that withholds a batch, at no robot's fault.
      suspects.on_failed(robot);
    }
  }
};

}  // namespace leash::server
