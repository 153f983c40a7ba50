// The one way in for plans. It judges each by the robot's own table of frames and its own clock.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <variant>

#include "guard/limits.h"
#include "guard/plan.h"
#include "guard/refusal.h"
#include "units/units.h"

namespace leash::guard {

// Lives on the control thread.
class Gate {
 public:
  // It remembers so many of the frames that were sent.
  static constexpr std::size_t kFrames = 128;

  // An empty `model_version` admits any. Both strings must outlive the gate.
  Gate(const Limits& limits, std::string_view robot, BootId boot, std::string_view model_version)
      : limits_(limits), robot_(robot), boot_(boot), model_version_(model_version) {}

  // False, and no plan will ever be admitted for it, if the frame claims to come from the future,
  // or if its number or its capture time is not above the last frame's.
  bool note_frame(Instant now, FrameNumber number, Instant captured);
  // The newest frame left, with the current instruction, as bytes that have this checksum.
  void note_sent(FrameNumber number, std::uint32_t checksum);

  // From now on only plans under the returned epoch, over this link, are admitted.
  Epoch grant_epoch(LinkId link);
  // From now on only plans for frames sent under this instruction, or the `chained` before it, are
  // admitted.
  void set_instruction(InstructionId instruction, std::uint32_t chained = 0) {
    instruction_ = instruction;
    chained_ = chained;
  }

  // From now on only plans of these versions are admitted. Both must outlive the gate, or last
  // until the next call. An empty `model_version` admits any.
  void pin(std::string_view model_version, std::string_view fallback) {
    model_version_ = model_version;
    fallback_ = fallback.empty() ? model_version : fallback;
  }

  // From now on only this driver's plans are admitted. The name must last as a pin does.
  void set_driver(Driver driver) { driver_ = driver; }

  // No pin binds a person.
  [[nodiscard]] bool allows(std::string_view model_version) const;

  // The frame's capture time, or why not. No frame is admitted twice, or after a newer one.
  std::variant<Instant, Refusal> admit(Instant now, LinkId link, const Plan& plan);

  [[nodiscard]] Epoch epoch() const { return epoch_; }
  [[nodiscard]] InstructionId instruction() const { return instruction_; }
  [[nodiscard]] std::uint32_t chained() const { return chained_; }

 private:
  struct Frame {
    FrameNumber number{};
    Instant captured = Instant::min();
    InstructionId sent_under{};  // None: never sent.
    std::uint32_t checksum = 0;
  };

  [[nodiscard]] std::optional<Refusal> check_labels(LinkId link, const Plan& plan) const;
  [[nodiscard]] std::optional<Refusal> check_steps(const Plan& plan) const;

  Limits limits_;
  std::string_view robot_;
  BootId boot_;
  std::string_view model_version_;
  std::string_view fallback_ = model_version_;
  Driver driver_;
  Epoch epoch_{};
  LinkId link_{};
  InstructionId instruction_{};
  std::uint32_t chained_ = 0;
  Frame newest_;
  FrameNumber newest_admitted_{};
  std::array<Frame, kFrames> sent_{};  // Newest first.
};

}  // namespace leash::guard
