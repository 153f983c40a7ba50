#include "lab/run/bay.h"

namespace leash::lab {

Body Bay::sense(Duration time) const {
  BodyState last = *states.last();
  // A body cannot be played backwards, and the physics may already be past `time`.
  for (std::uint64_t index = states.count(); index > 0 && last.body.now() > time; --index) {
    const std::optional<BodyState> earlier = states.get(index - 1);
    if (!earlier) break;
    last = *earlier;
  }
  Witness nobody;
  for (; last.commands < commands.count(); ++last.commands) {
    const std::optional<SentCommand> sent = commands.get(last.commands);
    if (!sent || sent->at > time) break;
    last.body.command(sent->at, sent->boot, sent->sent, sent->command, nobody);
  }
  last.body.advance(time, nobody);
  return last.body;
}

}  // namespace leash::lab
