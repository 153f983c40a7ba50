// The DTLS sessions from which Bundles makes links. Real sockets and the simulator both stand
// behind it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "units/units.h"

namespace leash::wire {

inline constexpr std::size_t kMaxInterfaces = 8;

// Whether packets get the DSCP for voice.
enum class Mark : std::uint8_t { kIfSmall, kAlways, kNever };

// A session's id comes from the same series as those of links. No call here calls back.
class Sessions {
 public:
  virtual ~Sessions() = default;

  // From 1 to kMaxInterfaces.
  [[nodiscard]] virtual std::size_t interfaces() const = 0;
  // These three are as in Network.
  virtual LinkId dial_session(const std::string& site, const std::string& address,
                              std::size_t interface) = 0;
  virtual void close_session(LinkId session) = 0;
  virtual void send_in(LinkId session, std::string_view bytes, Mark mark) = 0;

  [[nodiscard]] virtual Instant now() const = 0;
  // Asks for a call of Bundles::on_timer() by then.
  virtual void wake_by(Instant time) = 0;
};

}  // namespace leash::wire
