// The way back: from a server's answer to a plan on a robot's link.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "relay/counts.h"
#include "relay/plans/judge.h"
#include "relay/plans/translate.h"
#include "relay/robots/fleet.h"
#include "relay/servers/pool.h"

namespace leash::relay {

// The steps of a plan of that length, which answers the job `now`, end before it could start.
bool is_spent(Instant now, const RobotLink& robot, const Job& job, double plan_s);

class Delivery {
 public:
  using OnPlan = std::function<void(const wire::Plan&)>;

  Delivery(Fleet& fleet, Pool& pool, Counts& counts, OnPlan on_plan);

  // The answer to one of this relay's jobs. Returns its robot, if that is still attached.
  RobotLink* on_answer(Instant now, ServerLink& from, const Job& job, const wire::Answer& answer);
  // The server is heard, but has not answered the job while that could be of use.
  void on_overdue(Instant now, ServerLink& server, const Job& job) {
    judge_.on_overdue(now, server, job);
  }
  // A copy of an answer to another relay's request. Its `server` has been set from a link.
  void on_copy(Instant now, wire::Answer& copy);
  // Hands a robot that has just attached the copy that was kept for it, under its new epoch.
  void on_attached(Instant now, RobotLink& robot);
  // Cancels the work on the robot's frames before this one.
  void recall_before(RobotLink& robot, std::uint64_t frame);

  // Counts the jobs that will never have an answer as failed.
  void count_unanswered();
  // Adds the outcomes and the histograms.
  void describe(View& view) const;

 private:
  void count(Instant now, const std::string& version, const Job& job, Outcome outcome);
  Outcomes& outcomes_of(const std::string& version);
  Result<> write_plan(RobotLink& robot, const std::string& server, const wire::Answer& answer,
                      Onset onset);
  void send_plan(Instant now, RobotLink& robot, const std::optional<Window>& window);
  void deliver_copy(Instant now, RobotLink& robot, const wire::Answer& copy);

  Fleet& fleet_;
  Pool& pool_;
  Judge judge_{fleet_, pool_};
  Counts& counts_;
  OnPlan on_plan_;
  wire::Envelope outbox_;
  std::map<std::string, Outcomes> outcomes_;
  std::map<std::string, std::uint64_t> last_counted_;  // For each of those: `counts_made_` then.
  std::uint64_t counts_made_ = 0;
  Histogram model_latency_;
  Histogram plan_age_;
};

}  // namespace leash::relay
