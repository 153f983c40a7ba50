#include "ops/names.h"

#include <boost/locale/utf.hpp>
#include <iterator>

namespace leash::ops {

std::size_t state_of(const RobotState& robot) {
  constexpr std::uint32_t kUnheardAfterMs = 2000;
  const auto motion = static_cast<std::size_t>(robot.motion());
  return robot.silent_ms() > kUnheardAfterMs ? kUnheard : std::min(motion, kUnheard);
}

bool wants_to_move(const RobotState& robot) {
  const std::size_t state = state_of(robot);
  return state == wire::WAITING || state == wire::DRIVING || state == wire::BRAKING;
}

std::string as_text(std::string_view bytes) {
  namespace utf = boost::locale::utf;
  constexpr utf::code_point kReplacement = 0xfffd;
  std::string text;
  for (auto next = bytes.begin(); next != bytes.end();) {
    const utf::code_point code = utf::utf_traits<char>::decode(next, bytes.end());
    const bool control = code < 0x20 || (code >= 0x7f && code < 0xa0);
    utf::utf_traits<char>::encode(control || !utf::is_valid_codepoint(code) ? kReplacement : code,
                                  std::back_inserter(text));
  }
  return text;
}

}  // namespace leash::ops
