#include "guard/gate.h"

#include <algorithm>
#include <span>

namespace leash::guard {
namespace {

bool within(std::span<const std::int32_t> speeds, const AxisLimits& axis) {
  return std::ranges::all_of(speeds, [&](std::int32_t speed) {
    return speed >= -axis.max_per_s && speed <= axis.max_per_s;
  });
}

}  // namespace

bool Gate::note_frame(Instant now, FrameNumber number, Instant captured) {
  if (captured > now) return false;
  if (number <= newest_.number || captured <= newest_.captured) return false;
  newest_ = Frame{.number = number, .captured = captured};
  return true;
}

void Gate::note_sent(FrameNumber number, std::uint32_t checksum) {
  if (newest_.number != number) return;
  newest_.sent_under = instruction_;
  newest_.checksum = checksum;
  std::shift_right(sent_.begin(), sent_.end(), 1);
  sent_.front() = newest_;
}

Epoch Gate::grant_epoch(LinkId link) {
  link_ = link;
  epoch_ = Epoch{static_cast<std::uint32_t>(epoch_) + 1};
  return epoch_;
}

bool Gate::allows(std::string_view model_version) const {
  if (driver_ != Driver{}) return true;
  return model_version_.empty() || model_version == model_version_ || model_version == fallback_;
}

std::variant<Instant, Refusal> Gate::admit(Instant now, LinkId link, const Plan& plan) {
  if (const auto refusal = check_labels(link, plan)) return *refusal;

  const auto* const found = std::ranges::find(sent_, plan.frame, &Frame::number);
  if (found == sent_.end()) return Refusal::kUnknownFrame;
  const Frame& frame = *found;
  if (frame.sent_under == InstructionId{}) return Refusal::kUnknownFrame;
  if (frame.sent_under != plan.instruction) return Refusal::kOtherInstruction;
  if (frame.checksum != plan.checksum) return Refusal::kWrongChecksum;
  if (plan.frame <= newest_admitted_) return Refusal::kNotNewer;
  if (frame.captured < now - limits_.accept_within) return Refusal::kTooOld;

  if (const auto refusal = check_steps(plan)) return *refusal;
  newest_admitted_ = plan.frame;
  return frame.captured;
}

std::optional<Refusal> Gate::check_labels(LinkId link, const Plan& plan) const {
  if (plan.robot != robot_) return Refusal::kOtherRobot;
  if (plan.boot != boot_) return Refusal::kOtherBoot;
  if (plan.epoch != epoch_) return Refusal::kOtherEpoch;
  if (link != link_) return Refusal::kOtherLink;
  if (plan.driver != driver_) return Refusal::kOtherDriver;
  if (!still_counts(plan.instruction, instruction_, chained_)) return Refusal::kOtherInstruction;
  if (!allows(plan.model_version)) return Refusal::kOtherModelVersion;
  return std::nullopt;
}

std::optional<Refusal> Gate::check_steps(const Plan& plan) const {
  const std::size_t steps = plan.linear_um_s.size();
  if (steps == 0 || steps > kMaxPlanSteps) return Refusal::kMalformed;
  if (steps != plan.angular_urad_s.size()) return Refusal::kMalformed;
  if (plan.step <= 0ms) return Refusal::kMalformed;
  if (!within(plan.linear_um_s, limits_.linear)) return Refusal::kOutsideEnvelope;
  if (!within(plan.angular_urad_s, limits_.angular)) return Refusal::kOutsideEnvelope;
  return std::nullopt;
}

}  // namespace leash::guard
