// What a server needs of a model. The fake model and every adapter stand behind this.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"
#include "server/sensors.h"
#include "units/units.h"
#include "wire/messages.pb.h"

namespace leash::server {

// No answer is of use later than this after its request.
inline constexpr Duration kLongestBudget = 500ms;

// A frame's seed is less than this, so that it fits any library's type.
inline constexpr std::uint64_t kFrameSeeds = std::uint64_t{1} << 31;

// Tells the operator why a model gets less than its config allows.
using Warn = std::function<void(const std::string&)>;

enum class CallId : std::uint64_t {};

// Tells robots apart on a server. A name alone does not, since each site may have a picker-1.
using RobotKey = std::pair<std::string, BootId>;

// One robot's frame, or with no robot, an old one whose answer is known.
struct ModelRow {
  std::string_view robot;
  BootId boot;
  FrameNumber frame;
  const wire::Observation& observation;

  [[nodiscard]] RobotKey whose() const { return {std::string(robot), boot}; }
};

// The parts of a robot's task that a model may be given.
enum class TaskInput : std::uint8_t { kInstruction, kGoal, kGoalMask };
using TaskInputs = std::vector<TaskInput>;

// No size is worth a trial that takes so long, and the slot is wanted for real calls.
inline constexpr Duration kTrialBudget = 2s;

// Valid only during Model::start.
struct ModelCall {
  CallId id;
  std::span<const ModelRow> rows;  // At least one, and at most the server's `max_batch`.
  Duration budget{};  // An answer that takes longer is of no use, and the call will be cancelled.
  // The rows are old frames, with which the server tests a size of batch. Its answers drive
  // nobody.
  bool trial = false;
  bool may_compile = false;  // It is the first trial of its size, so it has no budget.
  bool slow_frame = false;   // If the call is late, that says nothing of the model's pace.
};

// Why a row has no answer.
struct Failure : Error {
  enum Kind : std::uint8_t {
    kFault,     // Of the model, or of the way to it.
    kBusy,      // The model had no room for the call.
    kError,     // The model raised one, perhaps because of one row.
    kRejected,  // The model will not take one of the rows.
  };

  Failure(Error error, Kind why = kFault) : Error(std::move(error)), kind(why) {}

  Kind kind;
  bool lost = false;  // The call took its connection down.
  bool held = false;  // It is told only now that its connection is back, so its time means nothing.
};

// One for each row of a call, in the rows' order.
using RowOutput = tl::expected<wire::ModelOutput, Failure>;
using ModelOutputs = std::vector<RowOutput>;

// Called on the server's thread, and never from inside a call to the Model.
class ModelListener {
 public:
  virtual ~ModelListener() = default;

  // The model is warm and well. Comes again when it recovers, or its version changes.
  virtual void on_model_ready(Instant now, const std::string& version) = 0;
  // It takes no new calls until it is ready again. Running calls still end in on_model_done.
  virtual void on_model_lost(Instant now) = 0;
  // Exactly once for each call, when the model has really stopped: this frees the slot. A model
  // that may still be at work on an abandoned call must be reported lost first.
  virtual void on_model_done(Instant now, CallId call, ModelOutputs outputs) = 0;
  // Before that, if the answer had to wait for something else: when the model gave it.
  virtual void on_model_replied(Instant /*at*/, CallId /*call*/) {}
};

class Model {
 public:
  virtual ~Model() = default;

  // Starts warming up. Called once, before anything else.
  virtual void open(Instant now, ModelListener& listener) = 0;
  // The server never runs more calls at once than it has slots, but for the one of lead().
  virtual void start(Instant now, const ModelCall& call) = 0;
  // A call that waits for its slot has this row, so work that needs no slot may begin. The row may
  // never come.
  virtual void prepare(const wire::Observation& /*row*/) {}
  // A wish, which most real models cannot grant. The call may have just ended.
  virtual void cancel(Instant now, CallId call) = 0;
  // Offers an idle slot to a model that has not answered of late, so that it can see whether it
  // still does. If it is taken, `call` ends as any other, and its outputs mean nothing.
  virtual bool start_check(Instant /*now*/, CallId /*call*/) { return false; }
  // A frame that the model should take, and that differs with the number. None: it has no such.
  virtual std::optional<wire::Observation> make_up_frame(std::size_t /*number*/) { return {}; }
  // Those that reach the model.
  [[nodiscard]] virtual TaskInputs task_inputs() const {
    return {TaskInput::kInstruction, TaskInput::kGoal, TaskInput::kGoalMask};
  }
  [[nodiscard]] virtual Sensors sensors() const { return {}; }
  // How many calls the model says that it runs at once. Zero: it does not say.
  [[nodiscard]] virtual int stated_width() { return 0; }
  // How much of a call's time passes outside the model, on the way there and back. If that is not
  // zero, a lone slot takes its next call so long before the last ends, and the model queues it.
  [[nodiscard]] virtual Duration lead() const { return {}; }
};

}  // namespace leash::server
