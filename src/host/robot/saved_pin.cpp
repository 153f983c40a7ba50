#include "host/robot/saved_pin.h"

#include <iomanip>
#include <sstream>
#include <utility>

#include "base/quotes.h"

namespace leash::host {
namespace {

constexpr const char* kPinFile = "model_pin";

}  // namespace

SavedPin::SavedPin(Restraints& restraints, robot::Pin configured, const io::Warn& warn)
    : restraints_(restraints), configured_(std::move(configured)), at_start_(configured_) {
  const Result<std::string> text = restraints.open_note(kPinFile);
  if (text == "") return;
  robot::Pin pin, then_configured;
  std::istringstream words(text.value_or(""));
  words >> std::quoted(pin.version) >> std::quoted(pin.fallback) >>
      std::quoted(then_configured.version) >> std::quoted(then_configured.fallback);
  was_there_ = !words.fail();
  if (!words) {
    at_start_ = {"(the saved pin cannot be read)"};
  } else if (then_configured == configured_ && !pin.version.empty()) {
    at_start_ = pin;
  }
  save(at_start_);
  if (at_start_ == configured_) return;
  warn(fmt::format(
      "a pin to {} stands from before the restart; to end it, pin the robot anew, or change the "
      "config's model_version",
      in_quotes(at_start_.version)));
}

void SavedPin::save(const robot::Pin& pin) {
  std::ostringstream text;
  for (const robot::Pin& one : {pin, configured_}) {
    text << std::quoted(one.version) << ' ' << std::quoted(one.fallback) << '\n';
  }
  restraints_.set_note(kPinFile, text.str());
}

}  // namespace leash::host
