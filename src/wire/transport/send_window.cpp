#include "wire/transport/send_window.h"

#include <algorithm>

#include "wire/transport/arrivals.h"

namespace leash::wire {
namespace {

constexpr double kMostWindow = Arrivals::kWindow;
constexpr Duration kShortQueue = SendWindow::kLongQueue / 2;
// One overflow may be a passing fault. A second shows a short queue, which is then seldom tried
// again.
constexpr Duration kShortestWariness = 250ms;
constexpr Duration kLongestWariness = 10s;
// While parts are paced, each that is lost narrows the window by one, and so many that arrive widen
// it by one. So it settles where a queue loses one in nine, and lighter random loss costs no pace.
constexpr double kArrivalsForALoss = 8;

struct Bounds {
  double least_window;      // However long the queue is, since that may be others' doing.
  std::size_t least_burst;  // However slow the path is.
  Duration slowest_burst;
};
// A robot has one frame under way, and parts would only cost it round trips.
constexpr Bounds kOnARadio{SendWindow::kFirst, SendWindow::kFirst, 3 * SendWindow::kLongQueue};
// Many robots' requests would pile up as bursts.
constexpr Bounds kToAServer{16, 0, SendWindow::kLongQueue};

const Bounds& bounds_of(bool radio) { return radio ? kOnARadio : kToAServer; }

}  // namespace

void SendWindow::on_arrived(Instant now, std::size_t arrived, Duration queued, std::size_t wanted,
                            Duration round_trip) {
  const auto parts = static_cast<double>(arrived);
  if (queued < kShortQueue && wanted > 0) {
    // A pace at which they all leave within a short while is quick enough.
    const double enough =
        static_cast<double>(wanted) * std::max(1.0, 1.0 * round_trip / kShortQueue);
    if (!is_wary(now)) {
      parts_ += parts;
    } else if (parts_ < enough) {
      parts_ += parts / kArrivalsForALoss;
    }
  } else if (const double least = bounds_of(radio_).least_window;
             queued > kLongQueue && parts_ > least) {
    parts_ = std::max(least, parts_ - parts / 2);
  }
  parts_ = std::min(parts_, kMostWindow);
}

void SendWindow::on_paced_loss() { parts_ = std::max(kLeast, parts_ - 1); }

void SendWindow::on_overflow(Instant now, std::size_t too_many) {
  burst_ = 0;
  const bool again = narrowed_ > now - wary_for_ - kLongestWariness;
  parts_ = std::clamp(static_cast<double>(too_many), kLeast, parts_);
  wary_for_ = again ? kLongestWariness : kShortestWariness;
  narrowed_ = now;
}

// If they also queued little, they would have made a good burst.
void SendWindow::on_passed_whole(Instant now, std::size_t parts, Duration queued) {
  const Bounds& bounds = bounds_of(radio_);
  if ((parts > bounds.least_burst && queued >= bounds.slowest_burst) || is_wary(now)) return;
  // Frames vary a little in size.
  burst_ = std::max(burst_, parts + parts / 8);
}

// The path has slowed, and heartbeats wait behind each burst.
void SendWindow::on_spread(Duration spread) {
  const Bounds& bounds = bounds_of(radio_);
  if (spread <= bounds.slowest_burst || burst_ <= bounds.least_burst) return;
  burst_ = bounds.least_burst;
  parts_ = std::min<double>(parts_, kFirst);
}

}  // namespace leash::wire
