#include "replay/replay.h"

#include <fmt/ostream.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "base/csv.h"
#include "base/line_up.h"
#include "base/time.h"
#include "base/try.h"
#include "log/inspect/wall_time.h"
#include "log/inspect/words.h"
#include "log/velocities.h"
#include "relay/plans/translate.h"
#include "server/seed.h"
#include "wire/done.h"

namespace leash::replay {
namespace {

Result<wire::Observation> observation_of(const log::Image& image) {
  wire::Observation observation;
  if (!observation.ParseFromString(image.request().observation()))
    return fail("its record is damaged");
  if (image.goal_digest() != 0 && image.goal().empty()) return fail("its goal image was not kept");
  observation.set_instruction(image.instruction());
  *observation.mutable_state() = image.state();
  *observation.mutable_images() = image.request().past();
  observation.add_images(image.jpeg());
  for (const log::Image::View& kept : image.views()) {
    wire::View& view = *observation.add_views();
    view.set_camera(kept.camera());
    view.set_image(kept.jpeg());
  }
  observation.set_goal(image.goal());
  observation.set_seed(server::seed_of(image.boot(), image.frame()));
  return observation;
}

struct Difference {
  double m_s = 0;
  double rad_s = 0;
  double longer_s = 0;  // The new plan, than the old.
};

// Steps are compared at the same time after the capture, for as long as both plans last. A
// rounding of a step's length must not pair it with its neighbour, so a brief overlap is left out.
Difference compare(const log::Schedule& logged, const wire::Plan& plan) {
  const std::vector<Velocity> old = log::unpack(logged.steps());
  // As the relay sent it, since the new plan has met no robot.
  const double times = logged.slowed_for_edge() > 1 ? logged.slowed_for_edge() : 1;
  const Duration old_step(std::max(std::lround(logged.step_us() / times), 1L));
  const Duration step(plan.step_us());
  const Duration old_length = old_step * std::ssize(old), length = step * plan.linear_um_s_size();
  Difference most{.longer_s = to_seconds(length - old_length)};
  line_up(old_step, step, std::min(old_length, length), [&](int i, int j, Duration overlap) {
    if (3 * overlap < std::min(old_step, step)) return;
    most.m_s =
        std::max(most.m_s, std::abs(plan.linear_um_s(j) / 1e6 - times * old[i].linear_um_s / 1e6));
    most.rad_s = std::max(
        most.rad_s, std::abs(plan.angular_urad_s(j) / 1e6 - times * old[i].angular_urad_s / 1e6));
  });
  return most;
}

}  // namespace

void Replay::Differences::add(double difference, const std::string& frame) {
  all.push_back(difference);
  if (difference <= largest) return;
  largest = difference;
  where = ", for " + frame;
}

std::string Replay::Differences::describe(std::string_view unit) const {
  if (all.empty()) return "was not compared, since none of those plans drove";
  std::vector<double> sorted = all;
  std::ranges::sort(sorted);
  return fmt::format("differs by {:.6f} {} at the median, {:.6f} at p95 and {:.6f} at most{}",
                     sorted[sorted.size() / 2], unit, sorted[sorted.size() * 95 / 100], largest,
                     where);
}

Replay::Replay(const models::Config& config, std::ostream* table) : config_(config), table_(table) {
  if (table_ == nullptr) return;
  *table_ << "time,robot,boot,frame,logged_version,version,v_differs_by,w_differs_by,longer_by_s,"
             "logged_done,done,failure\n";
}

Result<> Replay::connect() {
  if (caller_) return {};
  client_ = models::make_client(config_, {});
  auto caller = std::make_unique<models::Caller>(config_, *client_, echoes_);
  TRY(client_->probe());
  TRY(caller->warm_up());
  caller_ = std::move(caller);
  return {};
}

Result<wire::ModelOutput> Replay::ask(const wire::Observation& observation) {
  Result<server::ModelOutputs> rows = caller_->answer({&observation, 1}, config_.warm_up_timeout);
  if (!rows) {
    caller_.reset();
    return tl::unexpected(rows.error());
  }
  return std::move(rows->front()).map_error([](const Error& error) { return error; });
}

Result<wire::Plan> Replay::plan_for(const log::KeptFrame& frame) {
  wire::Profile profile;
  if (!profile.ParseFromString(frame.image.request().profile()))
    return fail("its record is damaged");
  const wire::Observation observation = TRY(observation_of(frame.image));
  const wire::ModelOutput output = TRY(ask(observation));
  wire::Plan plan;
  *plan.mutable_model_version() = output.version();
  const auto& onset = frame.plan->onset();
  TRY(relay::translate(output, profile, plan,
                       onset.size() == 2 ? relay::Onset{onset[0], onset[1]} : relay::Onset()));
  return plan;
}

Result<> Replay::take(const log::KeptFrame& frame) {
  if (frame.plan == nullptr || !frame.plan->person().empty()) return {};
  if (!frame.image.has_request()) {
    ++too_old_;
    return {};
  }
  TRY(connect());
  const log::Schedule& logged = *frame.plan;
  const std::string which =
      fmt::format("frame {} of {} at {}", frame.image.frame(), log::printable(frame.robot),
                  log::local_text(frame.captured));
  logged_versions_.insert(log::printable(logged.model_version()));
  const bool was_done = wire::says_done(logged.named());
  std::string cells;
  if (const Result<wire::Plan> plan = plan_for(frame)) {
    std::string differences = ",,";
    if (logged.has_steps()) {
      const auto [m_s, rad_s, longer_s] = compare(logged, *plan);
      speed_.add(m_s, which);
      turn_rate_.add(rad_s, which);
      other_length_ += std::abs(longer_s) > to_seconds(kTickPeriod) ? 1 : 0;
      differences = fmt::format("{:.6f},{:.6f},{:.3f}", m_s, rad_s, longer_s);
    }
    const bool done = wire::says_done(plan->named());
    ++planned_;
    versions_.insert(log::printable(plan->model_version().name()));
    other_done_ += done != was_done ? 1 : 0;
    cells = fmt::format("{},{},{:d},{:d},", csv_text(plan->model_version().name()), differences,
                        was_done, done);
  } else {
    if (planless_++ == 0) first_failure_ = fmt::format("{}: {}", which, plan.error().message);
    cells = fmt::format(",,,,{:d},,{}", was_done, csv_text(plan.error().message));
  }
  if (table_ == nullptr) return {};
  fmt::print(*table_, "{},{},{:016x},{},{},{}\n", log::utc_text(frame.captured),
             csv_text(frame.robot), frame.image.boot(), frame.image.frame(),
             csv_text(logged.model_version()), cells);
  return {};
}

Result<std::string> Replay::summary() const {
  if (planned_ == 0 && planless_ > 0) {
    return fail("none of {} frames got a plan; the first was {}", planless_, first_failure_);
  }
  if (planned_ == 0) {
    return fail("there is no frame to replay: {}",
                too_old_ > 0 ? "releases up to 0.4.0 kept frames without their state"
                             : "a robot's own folder has the frames of its latest plans, unless "
                               "images_mb is 0, and an archive has only those in clips");
  }
  std::string text = fmt::format(
      "frames   {} got a plan from model {}, and had one from model {}\nspeed    {}\nturn     {}\n",
      planned_, fmt::join(versions_, " or "), fmt::join(logged_versions_, " or "),
      speed_.describe("m/s"), turn_rate_.describe("rad/s"));
  if (other_done_ > 0) text += fmt::format("done     differs for {}\n", other_done_);
  if (other_length_ > 0) text += fmt::format("length   differs for {}\n", other_length_);
  if (planless_ > 0) {
    text += fmt::format("no plan  for {} more; the first was {}\n", planless_, first_failure_);
  }
  if (too_old_ > 0) {
    text += fmt::format("skipped  {} that an earlier release kept without their state\n", too_old_);
  }
  return text;
}

}  // namespace leash::replay
