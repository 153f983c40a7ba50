#include "host/robot/deployed_robot.h"

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

#include "host/robot/saved_freeze.h"
#include "host/robot/threads/real_time.h"
#include "host/robot/threads/refused_priority.h"
#include "host/robot/wifi.h"
#include "io/disk/posix_disk.h"
#include "io/net/outlets.h"
#include "keys/key_note.h"
#include "log/hindrance.h"

namespace leash::host {
namespace {

constexpr std::size_t kMaxNoteBytes = 200;
constexpr io::Rate kMarkRate{.interval = 1s, .burst = 20};

// A robot that may not start leaves no boot in its log, and sends its base nothing.
std::unique_ptr<io::Disk> take_log_folder(const RobotConfig& config) {
  if (config.require_real_time && !may_run_urgently()) {
    throw std::runtime_error(fmt::format(
        "{}. If missed ticks can do no harm, write require_real_time = false at the config's top",
        explain_refused_priority()));
  }
  or_throw(check_folder(config.log_folder, config.options.declared.pretend_hardware));
  io::close_to_others(spare_folder_for(config.log_folder));
  auto disk = or_throw(
      retention::take_log_folder(config.log_folder, config.membership.key, config.custody));
  // Made now, so that the first restraint need not wait for that. Restraints tells of a failure.
  std::ignore = io::make_disk(spare_folder_for(config.log_folder));
  return disk;
}

std::vector<retention::Quota> quotas_in(const std::vector<wire::Order>& binding) {
  std::vector<retention::Quota> quotas;
  for (const wire::Order& order : binding) {
    if (!orders::records(order)) continue;
    quotas.push_back({static_cast<std::uint64_t>(orders::id_of(order)),
                      std::uint64_t{order.record_mb()} * 1'000'000,
                      fmt::format("recording: {} by {}: {}", orders::id_text(order),
                                  orders::giver_of(order), order.given().why())});
  }
  return quotas;
}

}  // namespace

Result<> check_pin(const robot::Pin& pin) {
  const std::size_t bytes = std::max(pin.version.size(), pin.fallback.size());
  if (bytes <= wire::kMaxNameBytes) return {};
  return fail(
      "a model version of {} bytes is over the limit of {}; give the name that its servers report",
      bytes, wire::kMaxNameBytes);
}

DeployedRobot::DeployedRobot(io::Loop& loop, const RobotConfig& config, MotorBase& base,
                             const Voice& voice)
    : loop_(loop),
      membership_(config.membership),
      voice_(voice),
      how_to_(config.how_to),
      pose_on_map_(config.pose_on_map),
      disk_(take_log_folder(config)),
      socket_(or_throw(io::open_outlets(loop, kAnyPort, config.interfaces))),
      network_(loop, *socket_, membership_.key, voice.warn),
      restraints_(loop.clock(), *disk_, voice.warn, how_to_, spare_folder_for(config.log_folder)),
      saved_pin_(restraints_, config.options.pin, voice.warn),
      base_(loop.clock(), base, config.odometry, restraints_, how_to_.clear_fault),
      orders_(config.log_folder / "orders"),
      host_(loop, network_, *disk_, base_, with_hooks(config), voice.warn),
      custodian_(disk_, host_.boot(), config.custody, membership_.key, voice.warn),
      fleet_(config.vda5050, *this, voice) {
  const bool keeps_frames = config.options.past_frames.count > 0;
  const auto add_filter = [&](const std::string& camera, bool counts) {
    const bool rendered = std::ranges::count(config.options.declared.rendered_cameras, camera) > 0;
    filters_.try_emplace(
        camera, jpeg::FrameFilter(rendered ? jpeg::Camera::kRendered : jpeg::Camera::kSensor,
                                  counts ? jpeg::Effort::kCount : jpeg::Effort::kCountIfPadded));
  };
  add_filter("", keeps_frames);
  for (const std::string& camera : config.options.cameras) add_filter(camera, false);
  network_.on_proven(io::KeyNoter(membership_.key_file, voice.warn));
  network_.on_spare_taken(
      [this, note = io::SpareNoter(membership_.key_file, voice.warn)](const io::NodeKey& key) {
        note(key);
        custodian_.set_key(key);
      });
  network_.drive(host_);
  if (config.wifi != "off") {
    wifi_ = watch_wifi(config.wifi == "auto" ? "" : config.wifi, [this](const AccessPoint& point) {
      loop_.post([this, point] {
        if (!told_radio_) host_.control()->set_radio(point.bssid, point.mbit_s);
      });
    });
  }
  if (const auto top = describe_top(config.options.limits)) voice.warn(*top);
}

void DeployedRobot::add_frame(Instant captured, Picture picture, std::vector<float> state) {
  const std::size_t bytes = picture.bytes();
  post_image(bytes,
             [this, captured, picture = std::move(picture), state = std::move(state)]() mutable {
               if (!clean("", captured, picture)) return;
               host_.control()->add_frame(captured, picture.jpeg, state, std::move(picture.raw));
             });
}

void DeployedRobot::add_view(std::string camera, Instant captured, Picture picture) {
  const std::size_t bytes = picture.bytes();
  post_image(bytes,
             [this, camera = std::move(camera), captured, picture = std::move(picture)]() mutable {
               if (!clean(camera, captured, picture)) return;
               host_.control()->add_view(camera, captured, picture.jpeg, std::move(picture.raw));
             });
}

void DeployedRobot::add_pose(Instant measured, std::span<const float> state) {
  tracker_.add_pose(loop_.clock().now(), measured, state);
  if (!pose_on_map_) return;
  fleet_.on_pose(measured, state);
  loop_.post([this, measured, position = orders::position_in(state)] {
    host_.control()->set_position(measured, position);
  });
}

void DeployedRobot::add_odometry(Instant measured, double linear_m_s, double angular_rad_s) {
  base_.add_odometry(measured, linear_m_s, angular_rad_s);
  tracker_.add_odometry(loop_.clock().now(), measured, linear_m_s, angular_rad_s);
}

void DeployedRobot::mark(std::string note) {
  if (const std::lock_guard lock(marks_mutex_); !marks_.try_take(loop_.clock().now(), kMarkRate)) {
    return dropped_mark_.post([this] {
      warnings_.say(loop_.clock().now(), "dropped a mark, since over one a second keep coming");
    });
  }
  note.resize(std::min(note.size(), kMaxNoteBytes));
  loop_.post([this, note = std::move(note)] {
    const io::Clock& clock = loop_.clock();
    custodian_.keep_clip(
        {clock.now(), clock.wall(), log::incident_of_mark(note), retention::ClipCause::kMark});
    host_.control()->note_mark(note);
  });
}

void DeployedRobot::ask_for_help(std::string why) {
  new_plea_.post([this, why = std::move(why)] { host_.control()->ask_for_help(why); });
}

void DeployedRobot::post_image(std::size_t bytes, std::function<void()> take) {
  const std::lock_guard lock(images_mutex_);
  const bool is_awaited = !images_.empty();
  while (images_.size() == kMaxWaitingImages || image_bytes_ > kMaxWaitingBytes) {
    image_bytes_ -= images_.front().first;
    images_.pop_front();
  }
  images_.emplace_back(bytes, std::move(take));
  image_bytes_ += bytes;
  if (is_awaited) return;
  loop_.post([this] {
    std::unique_lock taking(images_mutex_);
    const auto images = std::exchange(images_, {});
    image_bytes_ = 0;
    taking.unlock();
    for (const auto& image : images) image.second();
  });
}

bool DeployedRobot::clean(const std::string& camera, Instant captured, Picture& picture) {
  const auto filter = filters_.find(camera);
  if (filter == filters_.end()) return true;  // The host refuses it, by name.
  // A loop that runs faster than its camera hands each frame over twice, which is no fault.
  if (std::exchange(filter->second.captured, captured) == captured) return false;
  jpeg::FrameFilter& frames = filter->second.frames;
  const Result<bool> whole = picture.raw ? frames.check(*picture.raw) : frames.clean(picture.jpeg);
  if (!whole) {
    warnings_.say(loop_.clock().now(),
                  fmt::format("dropped an image from the {} camera: {}",
                              camera.empty() ? "main" : camera, whole.error().message));
  }
  if (whole == false) host_.control()->on_untrusted_frame();
  if (whole == false && !std::exchange(filter->second.told_of_wait, true)) {
    voice_.inform(fmt::format(
        "the {} camera's first {} different pictures are not used, since a stuck driver may "
        "hold that many old ones",
        camera.empty() ? "main" : camera, jpeg::FrameFilter::kMostBuffers));
  }
  return whole.value_or(false);
}

void DeployedRobot::begin_order() {
  host_.tasks().begin_order();
  follow_tasks();
}

void DeployedRobot::reopen_order() {
  host_.tasks().reopen_order();
  follow_tasks();
}

void DeployedRobot::finish_step(std::string reason) {
  if (host_.tasks().finish_step(std::move(reason))) follow_tasks();
}

void DeployedRobot::end_order(const std::string& reason) {
  if (host_.tasks().end_order(reason)) follow_tasks();
}

TaskId DeployedRobot::add(Task task, const std::function<Result<>(Tasks&, Task)>& how) {
  const TaskId id = task.id = TaskId{++last_task_};
  std::ignore = how(host_.tasks(), std::move(task));  // Its end tells of a refusal.
  follow_tasks();
  return id;
}

bool DeployedRobot::cancel_task(TaskId id) {
  const bool cancelled = host_.tasks().cancel(id);
  follow_tasks();
  return cancelled;
}

void DeployedRobot::finish_task(TaskId id) {
  if (host_.tasks().finish(id)) follow_tasks();
}

void DeployedRobot::set_priority(TaskId id, double priority) {
  if (const Result<> set = host_.tasks().set_priority(id, priority); !set) {
    return voice_.warn(set.error().message + ", so the task keeps the one it had");
  }
  follow_tasks();
}

void DeployedRobot::follow_tasks() {
  new_tasks_.post([this] {
    host_.control()->follow_tasks();
    base_.set_parked(tasks().head().task == nullptr);
    if (change_listener_) change_listener_();
  });
}

// The tick thread hears of it at once, so no plan starts while the loop has yet to.
void DeployedRobot::set_model(std::string version, std::string fallback) {
  const robot::Pin pin{std::move(version), std::move(fallback)};
  if (const Result<> fits = check_pin(pin); !fits)
    throw std::invalid_argument(fits.error().message);
  const std::lock_guard lock(pin_mutex_);
  if (std::exchange(pin_, pin) == pin) return;
  saved_pin_.save(pin);
  new_pin_.post([this, pin, pins = base_.add_pin()] { host_.control()->set_pin(pin, pins); });
}

void DeployedRobot::set_radio(std::string cell, double mbit_s) {
  new_radio_.post([this, cell = std::move(cell), mbit_s] {
    told_radio_ = true;
    host_.control()->set_radio(cell, mbit_s);
  });
}

void DeployedRobot::on_answer(std::function<void(const Answer&)> listener) {
  outlet_.insist([this, listener = std::move(listener)] { answer_listener_ = listener; });
}

void DeployedRobot::on_task_end(std::function<void(const TaskStatus&)> listener) {
  outlet_.insist([this, listener = std::move(listener)] { end_listener_ = listener; });
}

void DeployedRobot::shut_down() {
  loop_.post([this] {
    ending_ = true;
    host_.control()->shut_down();
  });
}

Result<> DeployedRobot::reload_key() {
  return reread_key(membership_, network_.proven_generation()).map([this](const io::NodeKey& key) {
    custodian_.set_key(key);
    loop_.post([this, key] { network_.set_credentials(key); });
  });
}

RobotOptions DeployedRobot::with_hooks(const RobotConfig& config) {
  RobotOptions options = config.options;
  options.pin = saved_pin_.at_start();
  if (pose_on_map_) options.freeze = load_freeze(restraints_, voice_.warn);
  options.save_freeze = [this](const auto& freeze) { save_freeze(restraints_, freeze); };
  options.stop_reason = [this] { return base_.stop_reason(); };
  options.take_stops = [this] { return base_.take_stops(); };
  options.orders.store = orders_.open_copy(voice_.warn);
  options.orders.restrain = [this](const auto& change) { restraints_.change(change); };
  options.add_pin = [this] { return base_.add_pin(); };
  options.inherited = [this] { return restraints_.inherited(); };
  options.standing = [this](bool only_at_rest) {
    return fmt::to_string(fmt::join(restraints_.standing(only_at_rest), "; "));
  };
  options.measured_m = [this] { return base_.measured_m(); };
  options.on_short_of_air = [this](Instant now) { custodian_.spare_air(now); };
  options.archiving = [this] {
    return robot::Archiving{custodian_.behind(loop_.clock().now()), custodian_.clips_unarchived(),
                            custodian_.bucket_fails(), custodian_.clips_refused(),
                            custodian_.recordings()};
  };
  options.take_timed_stop = [this](robot::TimedStop& stop) { return base_.take_timed_stop(stop); };
  options.on_status = [this](const RobotStatus& status) { on_status(status); };
  options.on_unseen = [this](double metres) { unseen_m_ = metres; };
  options.keep_image = [this](log::Image image) { custodian_.keep_image(std::move(image)); };
  if (config.custody.clips.disk_bytes > 0) {
    options.film = [this](retention::Shot shot) { custodian_.film(std::move(shot)); };
    options.keep_clip = [this](retention::Incident incident) {
      incident.at = loop_.clock().now();
      incident.wall = loop_.clock().wall();
      custodian_.keep_clip(std::move(incident));
    };
    options.orders.on_binding = [this](const auto& all) { custodian_.record(quotas_in(all)); };
  }
  options.on_incident = [this](std::string words) { mark(std::move(words)); };
  options.tracker = &tracker_;
  options.keeps_last_picture = true;
  options.on_syncing_done = [this](bool syncing) {
    done_synced_ = {};
    if (syncing) outlet_.insist([synced = done_synced_.get_future().share()] { synced.wait(); });
  };
  options.on_answer = [this](const Answer& answer) {
    const auto tell = [this, answer] {
      const bool is_lost = answer.done && tasks().status(answer.task).state == TaskState::kDropped;
      if (answer_listener_ && !is_lost) answer_listener_(answer);
    };
    answer.done ? outlet_.insist(tell) : outlet_.offer(tell);
  };
  options.on_task_end = [this](const TaskStatus& status) {
    outlet_.insist([this, status] {
      if (!end_listener_) return;
      const TaskStatus settled =
          status.state == TaskState::kDone ? tasks().status(status.id) : status;
      end_listener_(settled.state == TaskState::kDropped ? settled : status);
    });
  };
  return options;
}

void DeployedRobot::on_status(const RobotStatus& status) {
  if (!epoch_ && !host_.ticks().urgent()) voice_.warn(explain_refused_priority());
  const Result<>& locked = host_.ticks().memory_lock();
  if (!epoch_ && !locked) voice_.warn(locked.error().message);
  if (std::exchange(epoch_, status.epoch) != status.epoch && status.epoch != Epoch{}) {
    voice_.inform(fmt::format("attached to {} under epoch {}", status.relay,
                              static_cast<std::uint32_t>(status.epoch)));
  }
  motion_ = status.motion;
  hindrances_ = status.hindrances;
  hindrance_ = status.hindrance;
  relay_cause_ = status.relay_cause;
  const auto halt = status.motion == wire::HALTED ? status.hindrance : log::Hindrance::NONE;
  if (std::exchange(told_halt_, halt) == halt || ending_) return;
  if (halt == log::Hindrance::NONE) return voice_.inform("no longer halted");
  const std::string more = log::is_base_fault(halt) ? "to clear the fault: " + how_to_.clear_fault
                                                    : std::string(status.note);
  voice_.inform(fmt::format("halted: {}{}{}", log::describe(halt), more.empty() ? "" : "; ", more));
}

}  // namespace leash::host
